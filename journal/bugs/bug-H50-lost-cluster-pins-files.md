# H50: the unfinished backup of a lost cluster kept its files for good

A lead of a model tester of backups, confirmed by a test.

**Symptom.** A cluster was lost during a backup. After its manifests were deleted, `prune` kept every file that the `.started` or `.committing` marker named.

**Cause.** Only a later backup of the same cluster overtook an unfinished one.

**Fix.** So does a backup of any cluster that started a day later. A backup that has begun to commit is cancelled that way only if its cluster has no complete one, which its manifest could have let a pruning delete.

**Cost.** If two clusters share a location, a backup that runs for over a day can be cancelled, and then fails.

**Test.** `PrunerTest.theUnfinishedBackupOfALostClusterKeepsNoFileOnceItsManifestsAreDeleted`.
