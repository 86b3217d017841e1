# H35: under an archiving rule, a `create --full` backup was never pruned

Found by a model tester of the fixes to backups. The fix of L5 introduced it.

**Symptom.** Once archived, such a backup and every earlier file stayed for good.

**Cause.** The marker that lets `prune` count an archived backup was written only if a lifecycle rule was found, and `--full` skips that lookup.

**Fix.** `Repository.startBackup` writes the marker for every full backup.

**Test.** `PrunerTest.archivedFullBackupsAreCountedAndPruned`, which no longer writes the marker itself.
