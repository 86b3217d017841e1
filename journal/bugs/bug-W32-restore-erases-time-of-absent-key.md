# W32: a restore from the wrong backup erased the write time of expired keys

Found by a model tester of the fix of [W30](bug-W30-times-miss-restored-reports.md): the correct restore with the same times then missed all 300 keys, and exited with 0.

**Cause.** If a key is absent in both the cluster and the backup, a restore may still store the backup's record, whose version has the backup's event time. It copied only an existing job time, and the replaced record had none.

**Fix.** The restore reads the time of such a key, and stores it as the job time of the new record. A key without any record, which all times select, gets a job time that says so.
At first it got a time within the restore's, and a model reviewer saw that a correct restore with other times then skipped it.

**Cost.** One or two more reads and a hidden record for each such key with reports.

**Test.** The three cases of `EndedJobTest.aRestoreOfAnExpiredReportKeepsTheTimeOfAnAbsentKey` failed before the fix, and `RestoreSelectionTest.aKeyWithoutARecordStaysSelectedByAllTimesAfterARestoreOfAnExpiredReport` with its first form.
