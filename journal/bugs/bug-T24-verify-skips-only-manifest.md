# T24: `verify` passed although the only manifest of a cluster was damaged

A lead of a model tester of backups, confirmed by a test.

**Cause.** A damaged manifest names no cluster. The fix of T10 read it only if it was the first of the location, or later than the latest of some cluster. So one between two backups of another cluster was skipped.

**Fix.** Any damaged manifest fails `verify`, unless the cluster at `--host` has a later backup.

**Cost.** Without `--host`, an old damaged manifest fails the command until it is pruned or deleted.

**Test.** `PrunerTest.theOnlyManifestOfAClusterFailsAVerificationIfItIsDamagedBetweenThoseOfAnother`.
