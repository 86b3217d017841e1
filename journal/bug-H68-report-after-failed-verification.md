# H68: a report just after a failed verification blocks the restore of another backup (open)

Found by a model tester of the fix of [L57](bug-L57-damaged-backup-loses-late-reports.md).

**Cause.** If the verification fails while every node is empty, the command ends the restore. The next report then makes the cluster not empty.

**Not fixed.** It was found too late to test a change. Leaving the prepared marker would fix it, but after any failed verification an empty cluster would then refuse reads until `abandon-restore`.

**Test.** `BackupJobTest.aRestoreStaysPreparedAfterItsVerificationFails` is expected to fail.
