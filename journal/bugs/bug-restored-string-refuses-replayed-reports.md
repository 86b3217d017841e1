# A restored string refused the good reports that followed it

**Found by** a model tester of the operator's tools, on real processes, with no fault.

**How it showed.** 100 keys had a `SET` in the backup, then a good report and a bad one. After `restore --match`, the manual's replay by `RESTOREREPORT` returned 0 for all, and `import` skipped them.

**Cause.** The restore raises the floor, so that the bad report stays ignored. A value without an event time had no other time, so it counted as written at that floor.

**Fix.** The floor of a restored string carries the value's own time in its write id (`WriteInfo.createRestoredFloor`), which is otherwise constant. `RESTOREREPORT` and `import` compare with that.
The id has a kind that no other floor has, and sorts above every report, so a node of 0.7.0 takes it for an ordinary floor. The next write of the value replaces it.

**Rejected.**

| Option | Why not |
|---|---|
| Give the value an event time | An export would then differ from one of the backup, and the key would never be purged. |
| A new field of `WriteInfo` | It changes the formats of disks, messages and backups. |
| Let any replayed report replace a restored value | A replay that starts before the backup would undo the `SET`. |

**What remains.** A field of a hash has no such room, so a restored field from `HSET` still refuses an imported report from before the restore. The manual says to `HDEL` it first.
`aRestoredFieldYieldsToAnImportedReportFromAfterItsHset` is expected to fail. A fix needs a new encoding of hashes.
A later restore of the whole cluster resets the write id of the floor, so a replay must precede the backup that it loads.

**Cost.** None.

**Tests.** `WriteTimeTest.aRestoredStringYieldsOnlyToAReplayedReportFromAfterItsSet`. In `ConcurrentJobTest`, the restored value that must beat an imported report now really is the later one; it had the time 0.
