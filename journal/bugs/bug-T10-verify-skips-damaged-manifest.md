# T10: `verify` exited 0 although one cluster's latest manifest was damaged

Found by a model tester of backups, in a location with the backups of a lost cluster and its successor.

**Cause.** Only the last manifest of all was read strictly. A damaged one has no known cluster, and was skipped.

**Fix.** `verify` fails on an unreadable manifest that is later than a backup that it selects. Without a cluster of its own, it also fails if the first manifest is damaged, which may be a lost cluster's only one.

**Test.** `PrunerTest.theDamagedLatestManifestOfALostClusterFailsAVerification`.
