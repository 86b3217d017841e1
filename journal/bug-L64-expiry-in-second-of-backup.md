# L64: `restore --match` deleted a key whose earlier value had expired in the second before the backup

A lead of a model tester of backups, confirmed by reading. It was not reproduced on real processes. 0.5.0 deletes such a key whenever its value expired.

**Cause.** The fix of [L45](bug-L45-match-deletes-recreated-key.md) skips a value that had expired by the time in the backup's id. That time was rounded down to a second, so a value that expired in between counted as live, and its restore deleted a key that had been created again.

**Fix.** `create` waits for the next whole second of cluster time, and begins then. Backups of earlier releases keep the gap, since nothing stored their exact start.

**Cost.** A backup begins up to 1 s later.

**Test.** `BackupJobTest.aBackupBeginsAtTheNextWholeSecondWhichItsIdStates` failed before the fix.
