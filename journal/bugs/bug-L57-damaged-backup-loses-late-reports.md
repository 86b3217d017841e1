# L57: the manual's way around a damaged backup replaced late reports

Found by a model tester of backups: all 200 reports that had arrived during the verification were replaced by earlier ones. 0.5.0 did not give this advice, and had no way to keep the reports.

**Cause.** Once reports had arrived, another backup was refused, because nothing showed that the first had not been loaded in part. The advice was `abandon-restore` and `restore --match`, which replaces a report
whose event time is before `--changed-before`, instead of merging.

**Fix.** A restore first only *prepares* each member, which refuses reads and suspends purges as before, but allows no load. After the verification every member begins, and only then does any load.
While no member has begun, `restore --id` takes another backup, and merges it with the reports as usual. The marker has a prefix before its backup id, which is written only at feature level 4.

| Event | Result |
|---|---|
| The command for the first backup still runs | The second takes a new run id, so members refuse the first. If that has begun on one member, the second fails before any load. |
| A request to prepare is late or repeated | A member that has begun stays so, and refuses another backup. |
| A member restarts, or a range moves | The marker is durable and is passed on with its prefix. |
| A member runs 0.5.0 or 0.4.0 | The restore begins at once, and cannot be exchanged. |

**Limits.** A backup that is damaged or pruned after its verification, and then loaded in part, still cannot be exchanged. The error and the manual now say which reports the other route replaces.

**The first fix let two backups mix.** A model reviewer found that by reading. Each member began just before its own loads, so after an interruption a single member could hold the only marker that refused another backup,
while repair or a handoff had spread its records. That marker went when the member left or lost its disk. Now the command waits until every member has begun. A prepared member also begins when it takes a range from one that has,
which covers a node that joined too late for the command to list it.

**Cost.** One more metadata write per node. While a node that went down during the verification stays down, nothing is loaded; the other two racks used to load before the command failed.

**Tests.** `RestoreTest.aPreparedRestoreLoadsNothingAndYieldsToAnotherBackupThatKeepsTheReports`, and `BackupIT.anotherBackupReplacesADamagedOneAndKeepsTheLateReports`.
`ClusterRestoreTest.noMemberLoadsBeforeEveryMemberHasBegun` and `RestoreTest.aPreparedNodeRefusesAnotherBackupOnceItHasTakenOverLoadedRanges` failed before the second fix.
