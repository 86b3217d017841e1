# L57: the manual's way around a damaged backup replaced late reports

Found by a model tester of backups: all 200 reports that had arrived during the verification were replaced by earlier ones. 0.5.0 did not give this advice, and had no way to keep the reports.

**Cause.** Once reports had arrived, another backup was refused, because nothing showed that the first had not been loaded in part. The advice was `abandon-restore` and `restore --match`, which replaces a report
whose event time is before `--changed-before`, instead of merging.

**Fix.** A restore first only *prepares* each member, which refuses reads and suspends purges as before, but allows no load. A member begins after the verification, just before its own loads.
While no member has begun, `restore --id` takes another backup, and merges it with the reports as usual. The marker has a prefix before its backup id, which is written only at feature level 4.

| Event | Result |
|---|---|
| The command for the first backup still runs | The second takes a new run id, so members refuse the first. If that has begun on one member, the second fails before any load. |
| A request to prepare is late or repeated | A member that has begun stays so, and refuses another backup. |
| A member restarts, or a range moves | The marker is durable and is passed on with its prefix. |
| A member runs 0.5.0 or 0.4.0 | The restore begins at once, and cannot be exchanged. |

**Limits.** A backup that is damaged or pruned after its verification, and then loaded in part, still cannot be exchanged. The error and the manual now say which reports the other route replaces.
By reading, two backups can mix if the only members that have begun lose their disks after repair has spread their records, and the operator then selects another backup. A key may then have its state in either backup; no later write is lost. No test covers that.

**Cost.** One more metadata write per node.

**Tests.** `RestoreTest.aPreparedRestoreLoadsNothingAndYieldsToAnotherBackupThatKeepsTheReports`, and `BackupIT.anotherBackupReplacesADamagedOneAndKeepsTheLateReports`.
