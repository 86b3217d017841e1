# L56: nodes ran the `restore --match` of release 0.5.0

Found by a model tester of backups: that command deleted 200 keys that had been created after the backup, although the changelog says that nodes refuse it.

**Cause.** Nodes refused only its restore without `--match`. Its tasks lack the start time, on which the fixes for expired values and purged deletes rely.

**Fix.** A node refuses a replacing task without a start time.

**Cost.** None.

**Test.** `BackupEndpointTest.theMatchTaskOfRelease050IsRefused`.
