# K31 and K56: a few small live keys kept the log at its largest size

**Found by** the `log-growth` audit of 0.5.0, which was then changed to pause its other clients.

**How it showed.** Keys that were written once, among larger values that were overwritten, kept the logs from shrinking. That takes up to 8 GiB of disk and lengthens each start.

**Cause.** `LogSizer` kept the head if 3% of its oldest entries were live, whatever their size.

**Fix.** It weighs the sampled entries by their bytes.

**K56.** With its other clients at their full rate, `log-growth` still timed out. A build that printed the samples showed 3-5% of the oldest bytes live, so the rule was first taken to work as intended, and those clients were slowed tenfold.
That was wrong. An exact count beside each sample gave a mean of 1.4% in 963 steps, and never over 3%. But 126 of the samples of 128 entries exceeded 3%, with up to 10%.
A live head does not move, so each later sample read the same entries, and one such error held the head until the log was full again. A sample of 3-30% is now repeated with up to 4,096 entries.
The scenario has its original clients again, with no pause and no delay.

**Not fixed.** If another program fills a large disk at once, the reserve of 4 MiB can be too small for a compaction, as the manual says. A full-sized reserve would take up to 8 GiB of every disk.

**Cost.** Those small keys now reach the tables sooner. The larger sample reads up to 4,096 headers in memory, four times per checkpoint; its time was not measured.

**Test.** `LogGrowthTest.aFewSmallLiveKeysAmongOverwrittenValuesDoNotGrowTheLog` and `burstsOfLiveKeysDoNotKeepTheLogLarge` each failed before their fix.

`theLogShrinksOnceTheKeysFitInMemory` failed in 1 of 17 runs on a loaded host, and in 0 of 15
with the code of 0.5.0. Its result depended on the lag of the checkpoint thread, by design: a lap keeps a third more than that lag needs.
The 0.5.0 form took from 1 to 76 attempts in 40 runs. It now has a real checkpoint thread that may lag by one or three frames, the same bound, and one attempt instead of 20.
`theLogOfARunningEngineShrinksBelowTheFormerRound` keeps the whole engine and the 20 attempts, with a bound of one round instead of two thirds. Each of those 40 runs met it within two attempts.

A lap ends at 1.5 times its used bytes, so that a wrap does not make writes wait for a checkpoint. In that test, a checkpoint lasted for a median of 5 to 8 writes of 30 KB, and 7 put the lap at the former bound of 1.4 MB.
So that bound measured the host's disk. `theLogOfARunningEngineShrinksOnceTheKeysFitInMemory` has the whole engine and the former writes, each of which waits for the running checkpoint.
It requires half a round instead of two thirds, in one attempt instead of 20. The log had 946,176 bytes in all of 12 such runs.
