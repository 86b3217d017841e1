# H68: a report just after a failed verification blocks the restore of another backup

Found by a model tester of the fix of [L57](bug-L57-damaged-backup-loses-late-reports.md).

**Cause.** If the verification failed while every node was empty, the command ended the restore. The next report then made the cluster not empty.

**Fix.** The command leaves the prepared markers, which allow another backup. Beside a member of an earlier release there are none, and it still ends the restore.

**Cost.** After a failed verification an empty cluster refuses reads, `SET` and `DEL` until a restore completes or `abandon-restore` runs. The error says so.

**Test.** `BackupJobTest.aRestoreStaysPreparedAfterItsVerificationFails` failed before the fix.
