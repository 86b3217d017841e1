# L53: under a wrong clock, `prune` could void a backup that had just succeeded

A lead of a model tester of backups, confirmed by a test of the model that fixed it. The fix of [H50](bug-H50-lost-cluster-pins-files.md) introduced it, and no release has it.

**Trigger.** The id of a kept backup is a day later than that of a running one, because two clusters share the location and one has a wrong time, or because the backup runs for that long.
The running backup completes between the pruning's listing and its cancellation.

**Cause.** Until then, a pruning had cancelled only backups that were older than every kept one, so it did not matter whether they had completed meanwhile. The one-day rule cancels others.

**Fix.** Both sides write first and read second. The pruning deletes `.started`, and cancels only if it then finds no manifest. The backup writes its manifest, and fails if its `.started` is then gone and a later backup is complete.

**What a wrong clock can still do.** It can make the running backup of another cluster in the same location fail, with exit code 1. No time decides which complete backups are kept: sequence numbers do.
That stays open, and `PrunerTest.aRunningBackupCompletesAlthoughTheClockOfAnotherClusterIsDaysAhead` is expected to fail. A running backup and that of a lost cluster leave the same files, so only a time can tell them apart.
Two later backups of one cluster that are a day apart would measure it on one clock, but a location that keeps less than a day of backups never has them, and the lost cluster's files would stay again. Nothing was built.

**Cost.** A backup that is overtaken during its last requests can report a failure although it stays complete.

**Test.** Both cases of `PrunerTest.aSuccessfulBackupStaysAlthoughTheClockOfAnotherClusterIsDaysAhead` failed before the fix. They try every step of the pruning.
