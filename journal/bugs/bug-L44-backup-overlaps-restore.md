# L44: a backup that overlapped a whole restore lacked the restored keys

A lead of a model tester of the operator's tools and the disk, confirmed by a test with a fake node. It was not reproduced on real processes.

**Cause.** Nodes refuse a backup only while a restore is unfinished. A `create` that read some ranges of the empty cluster before it, and the others after it, committed a partial backup as the latest one.

**Fix.** `create` compares the number of the last ended restore before and after its reads, and fails if it has risen. Nodes of 0.5.0 have no such number.

**Cost.** Two more requests to each member. One that is UP but frozen delays each by the client's timeout.

**Test.** `BackupJobTest.aBackupFailsIfARestoreEndsAfterItsFirstRange`.
