# L64: `restore --match` deleted a key whose earlier value had expired in the second before the backup

A lead of a model tester of backups, confirmed by reading. It was not reproduced on real processes. 0.5.0 deletes such a key whenever its value expired.

**Cause.** The fix of [L45](bug-L45-match-deletes-recreated-key.md) skips a value that had expired by the time in the backup's id. That time was rounded down to a second, so a value that expired in between counted as live, and its restore deleted a key that had been created again.

**Fix.** A restore skips every such value that expired by the end of the second in the id. `create` waits for that end, and begins then, so the rule is exact for its backups.
Nothing stored the exact start of an earlier release's backup. There a value that expired just after the start is skipped too, which leaves its key unchanged instead of deleting it.
A first fix put the next whole second into the id, and so did nothing for those backups.

**Cost.** A backup begins up to 1 s later.

**Test.** `BackupJobTest.aBackupBeginsAtTheEndOfTheSecondThatItsIdStates` and `RestoreTaskTest` failed before the fix.
