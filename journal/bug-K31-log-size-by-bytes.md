# K31 and K56: a few small live keys kept the log at its largest size

**Found by** the `log-growth` audit of 0.5.0, which was then changed to pause its other clients.

**How it showed.** Keys that were written once, among larger values that were overwritten, kept the logs from shrinking. That takes up to 8 GiB of disk and lengthens each start.

**Cause.** `LogSizer` kept the head if 3% of its oldest entries were live, whatever their size.

**Fix.** It weighs the sampled entries by their bytes.

**K56.** With its other clients at their full rate, `log-growth` still timed out in 2 of 2 runs on a loaded host, with no wrong answer. A build that printed the samples showed 3-5% of the oldest bytes live while the logs should
shrink. So the other clients' keys exceed the threshold by bytes too, and keeping them in the log is the intended rule: some have a long round, which nothing tells from keys that are written once.
The scenario now runs all those clients at a tenth of their rate while the logs shrink, in place of the pause. It passed 2 of 2 runs that way, in which the logs shrank within 50 s and no client got `MOVED` (H42).

**Not fixed.** If another program fills a large disk at once, the reserve of 4 MiB can be too small for a compaction, as the manual says. A full-sized reserve would take up to 8 GiB of every disk.

**Cost.** Those small keys now reach the tables sooner.

**Test.** `LogGrowthTest.aFewSmallLiveKeysAmongOverwrittenValuesDoNotGrowTheLog`, which failed before the fix. `theLogShrinksOnceTheKeysFitInMemory` failed in 1 of 17 runs on a loaded host, and in 0 of 15
with the code of 0.5.0. Its result depended on the lag of the checkpoint thread, by design: a lap keeps a third more than that lag needs.
The 0.5.0 form took from 1 to 76 attempts in 40 runs. It now has a real checkpoint thread that may lag by one or three frames, the same bound, and one attempt instead of 20.
`theLogOfARunningEngineShrinksBelowTheFormerRound` keeps the whole engine and the 20 attempts, with a bound of one round instead of two thirds. Each of those 40 runs met it within two attempts.
