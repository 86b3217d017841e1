# L51: a backup that began before a restore completed while that restore was unfinished

Found by a model tester of backups: `create` exited with 0, and held 11,876 of 20,000 keys. The fix of [L44](bug-L44-backup-overlaps-restore.md) had missed this case, and 0.5.0 has no such check.

**Cause.** Nodes refuse only the ranges that a restore has yet to load, and the final check looked only for a restore that had ended. It also passed if no member answered.

**Fix.** The backup fails too if any member has an unfinished restore after the last read. Every member begins a restore before any loads, so one answer suffices, and the command waits up to a minute for it.

**Cost.** None while a member answers.

**Test.** Both cases of `BackupJobTest.aBackupFailsIfARestoreIsUnfinishedAfterItsLastRange` failed before the fix.
