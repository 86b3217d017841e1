# H87: commands on several slots were redirected without end

**Found by** a model, in one of three runs of `bench scenario churn` at 61c22848: 29 requests got a sixth `MOVED`. A later review found that one node's death can fail millions in this way.
The published benchmarks used `--split-mgets`, and did not show it.

**Cause.** The fix of [L31](bug-L31-redirected-command-on-several-slots.md). A command on several slots followed a recent redirect of any of them, and its redirect was recorded for all of them,
also for the node's own. Node X had a record for a slot of Y, and Y one for a slot of X, so an `MGET` bounced between them. Each bounce renewed both records, and added up to 100 slots.
In an instrumented run, 5,001 of 10,556 redirects named a slot that was local by the node's own map.

**Wrong guesses.**

- The README blamed maps that differ. With equal and constant maps, one `MGET` got 200 redirects in a row.
- "The slowest request took 60 s." None did. The generator recorded each failure as 60,000 ms, which its histogram printed as 60,031. It now prints `failed`.
- "29 requests" counted keys, so it fits a single `MGET`.

**Fix, measurements and tests:** [multi-slot-commands.md](../multi-slot-commands.md).
