# W37: a rejected report takes effect in two schedules

**Found by** a model, in `simulate --seed 1000001 --count 20000` at 1f7843c2. **Open**, with no fix tried and no test yet.

**How it showed.** Seeds 1002470 and 1006579 fail `REPORT_ORDER`, on keys with timestamps far in the future that a job had written.
In 1006579, a report with a future event time is deleted, and its repetition takes effect after a `SET` and another `DEL`.
In 1002470, a report replaces a `SET`, although a deleted report had a later event time; a `RESTOREREPORT` lay between them.

**Cause.** Not established.
