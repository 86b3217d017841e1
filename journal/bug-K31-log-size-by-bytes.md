# K31 and K56: a few small live keys kept the log at its largest size

**Found by** the `log-growth` audit of 0.5.0, which was then changed to pause its other clients.

**How it showed.** Keys that were written once, among larger values that were overwritten, kept the logs from shrinking. That takes up to 8 GiB of disk and lengthens each start.

**Cause.** `LogSizer` kept the head if 3% of its oldest entries were live, whatever their size.

**Fix.** It weighs the sampled entries by their bytes.

**K56 stays.** Without its pause, `log-growth` still timed out in 2 of 2 runs on a loaded host, with no wrong answer. A build that printed the samples showed 3-5% of the oldest bytes live while the logs should
shrink. So the other clients' keys exceed the threshold by bytes too, and keeping them in the log is the intended rule. The pause is back.

**Not fixed.** If another program fills a large disk at once, the reserve of 4 MiB can be too small for a compaction, as the manual says. A full-sized reserve would take up to 8 GiB of every disk.

**Cost.** Those small keys now reach the tables sooner.

**Test.** `LogGrowthTest.aFewSmallLiveKeysAmongOverwrittenValuesDoNotGrowTheLog`, which failed before the fix. `theLogShrinksOnceTheKeysFitInMemory` failed in 1 of 17 runs on a loaded host, and in 0 of 15
with the code of 0.5.0. Its result depended on the lag of the checkpoint thread, so it now runs the checkpoints synchronously, with the same bound and one attempt instead of 20.
