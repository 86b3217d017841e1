# L28: an import and a concurrent `RESTOREREPORT` did not end with the later report

Found by a model tester of backups: 15 of 6,000 keys that held a restored report ended with the import's earlier event time. 0.5.0 has it too.
The tests of the fix found the reverse as well: an earlier `RESTOREREPORT` replaced the import's later report, or its value without an event time.

**Cause.** Event times decide between restored reports only at one timestamp, and the two commands chose different ones. The import went one microsecond above the key's record. `RESTOREREPORT` stayed at a
restored report's timestamp, went three above a tombstone, and went above any reservation that it saw.

**Fix.** A job's report takes the timestamp that `RESTOREREPORT` would take (`JobRead.findSharedVersion`). At an equal event time it raises its hash to win, and an equal record keeps its version.
`RESTOREREPORT` shares the timestamp of a reserved report [that it beats](bug-L46-restorereport-takes-unused-reservation.md) instead of exceeding it. The reservation of a restored report now keeps the whole write id, so a later job can tell whether it beats that store at the same timestamp.

**What remains.** A job whose report is earlier than the key's, or than an interrupted job's unfinished write, must take a higher timestamp. A `RESTOREREPORT` that has not seen its reservation loses, unless an import [sees it before its store](bug-L39-concurrent-imports.md).
For an import, that needs an interrupted job with a later record. For a restore, it is a valid order, but `--changed-before` should leave the key. Sharing the timestamp would let the ended job win instead.
A second store after `RESTOREREPORT` has read the reservations again would make its value visible twice, which [lost writes before](bug-L18-job-value-stored-twice.md).

No choice of versions fixes the import's case. With an ended job's report at 9,000 and the `RESTOREREPORT` at 3,000 sharing a timestamp, the import at 2,000 would have to be above the first and below the second.
So `RESTOREREPORT` must not share the timestamp of an open reservation that it loses to. That was built, in one line of `Reservations.getReportFloorMicros`, and fixed the case. But it cannot tell an ended job from a running one:
it then replaced the later report of a running import, without any interrupted job (`aRunningImportBeatsAnEarlierRestoreReportWhoseStoreIsDelayed`). The change was undone.

The restore's case has the same form. Its last read precedes the report, and its store follows. `RESTOREREPORT` could see the reservation, but a killed restore leaves the same one. Going above it would
[hide later reports](bug-L46-restorereport-takes-unused-reservation.md), and waiting for it would never end. Only a conditional store, and so consensus per key, closes both.

**Cost.** None. An earlier `RESTOREREPORT` no longer defeats the delayed store of an ended job's later report; like any report, it is ordered by event time.

**Tests.** In `EndedJobTest`, five cases of `eventTimesDecideBetweenAnImportAndAConcurrentRestoreReport` failed before the fix, and so did `anImportOfALaterValueBeatsAReportThatIsRestoredBeforeItsStore`.
`anImportAfterAnInterruptedJobLeavesALaterReportThatIsRestoredConcurrently` and `aReportThatIsRestoredBetweenTheLastReadAndTheStoreOfALimitedRestoreStays` were expected to fail.

**Since 0.7.0.** Both are [proposals](../jobs-on-proposals.md), so each compares and writes atomically. The two tests pass in `ConcurrentJobTest`.
