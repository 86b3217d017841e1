# L7: a restore went on after `abandon-restore`

Found by a model tester of backups: the paused command began again, refused clients for 17 s, and overwrote a later import.

**Cause.** Each round of a restore sent `BEGIN_RESTORE`, and an abandonment left no trace. New loads could also start while it merged.

**Fix.** Each command has a random run id. It takes control of a node by a durable compare-and-set (`RestoreRun`), and its last step retires the id. So a
paused `abandon-restore` and a delayed request are harmless too. A member that has no id, because it joined or lost its disk, is begun only while another member is still in this run.
`stopLoads` refuses loads until the next begin. The command no longer prints a percentage before it has checked that the cluster is empty.

**Cost.** One synced metadata write per request. Nodes refuse the `restore` and `abandon-restore` of 0.5.0, which have no id. `abandon-restore` waits for the end of an upgrade ([L23](bug-L20-jobs-during-an-upgrade.md)).

**Tests.** `BackupIT.aRestoreThatIsAbandonedWhileItRunsLoadsNothingMore`, and `RestoreTest.noLoadStartsWhileARestoreIsBeingAbandoned` and `aRunThatHasFinishedOrWasSupersededDoesNothingEvenAfterARestart`.
