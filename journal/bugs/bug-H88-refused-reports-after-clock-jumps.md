# H88: the audit's `clock-jumps` fails on refused reports

**Found by** a model, in one run at 61c22848. **Settled: the scenario was wrong, and has been replaced.** The product is unchanged.

**How it showed.** All clocks ran 5 hours ahead, and then fell 10 hours back. From then on 58,679 `SETNEWER`s got `ERR`. The audit required that they are served.
The run ended early, because a repetition of first reports never succeeded. No key lacked a legal order.

**Trace.** With conditional writes, the unchanged scenario failed in the same way, with 55,369 `ERR`s. All were on two groups of keys:

| Keys | `ERR`s | Last write | Report |
|---|---|---|---|
| `audit:deleted:*` | 769 | `DEL`, at the true time | From 1970 |
| `audit:raced:*` | 54,600, from one batch that was repeated for 60 s | The same | The same |

The guess in the README was that writes under the clocks that ran *ahead* were the cause. They were not: these keys were deleted before any jump. The scenario left the clocks 5 hours *behind* until its end, so
their correct floors were 5 hours ahead of cluster time.

**Why `ERR` is right.** A node cannot tell that case from a floor that wrong clocks put ahead. Below such a floor, a report may be later than the write, and `OK` would drop it silently, as 0.5.0 did ([K11](bug-K11-future-timestamp.md)).
A report from 1970 looks safe to ignore, but no bound on the clocks' error says which event times are.

**The new scenario** has the same jumps, kill and wipe, and then corrects the clocks.

| It requires | Before |
|---|---|
| While the clocks fall back, every call is served, apart from reports below an earlier `SET` or `DEL` of their key. Those may get this one `ERR`, and must have no effect. | Every call is served. |
| No such `ERR` comes before the step back, or after the correction, without any reset. | No `ERR` |
| Keys that were last written by `SET`, `DEL` or `INCRBY` 5 hours ahead of cluster time answer a current report with `ERR`, also after another `SET`. This is checked with correct floors under wrong clocks, and with wrong floors under correct clocks. | Not checked, so 0.5.0 passed while it dropped such reports. |
| `RESETEVENTTIME` returns 1 once for those keys, 0 for a key that holds only an old report, and keeps the value. Reports are then served in the order of their event times. | Not checked |
