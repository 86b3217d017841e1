# W11: with times, a deleted key's fate depended on its purge

Found by a model tester of backups: a dry run counted 0 keys, and the run 80 s later revived 100.

**Cause.** The times applied to a tombstone, but not to the absent key that it becomes.

**Fix.** A key without a value and without a report history counts as absent, in the dry run too, and the command warns how many there are. Two kinds keep their time:
permanent tombstones, and keys deleted after the command began, which no dry run can predict and which L3 protects. Restoring no absent key would be stable too,
but could not undo a wrong `DEL` that is over a minute old. A restored report is selected by the later of its timestamp and its event time.

**Test.** `EndedJobTest.aDryRunCountsADeletedKeyAsARunAfterItsPurgeDoes`.
