# W8: concurrent restored reports could share a version

**Found by** a model tester of client histories, with two values that it chose to collide.

**Symptom.** Two concurrent `RESTOREREPORT`s of a deleted key, with one event time, left different values on the replicas for good. Reads alternated between them.

**Cause.** A restored version has room for 20 bits of the value's hash, and replicas and queries compared only versions.

**Fix.** Between restored reports with equal headers, the higher value wins, in the storage engine and in queries. A query no longer tells replicas such a version as known, so it gets both values, and writes the winner back if they differ.

A lead of the same report was confirmed in the simulator. A `RESTOREREPORT` that found a restored value expired went above it, and replaced a concurrent one with a later event time that had found the value live and shared its timestamp.
Within 10 s of that expiry, the later one now takes the same higher timestamp, so event times decide.

Repair compared only headers, so a replica that missed the winning store kept the other value. The fingerprint of a restored report in a change log now includes the checksum of its value, which storage computes anyway.
Where repair has only headers, in a backlog or a comparison, it fetches a restored report although the headers are equal. An earlier release takes the new fingerprint for a missed write, finds that it has the header, and goes on.

A restore is 3 microseconds above the tombstone. After a `DEL` in the last 3 microseconds of a millisecond, it replaced a concurrent report of the next one. A `SET` or `DEL` now rounds its time down past those.

**Rejected.** A wider version changes every record format. Detecting the collision by a read after the store does not survive a crash of the coordinator.

**What remains.** "Replace the record if it has expired" is a conditional write, and the condition is not atomic with the store. A restore must go above an expired report, and so above whatever shares that report's timestamp:

| Concurrent write that can lose to a restore with an earlier event time | Why it shares the timestamp |
|---|---|
| A report with the event time of the expired one | Only its hash is higher. |
| Any report of a key whose timestamp is [far in the future](bug-W20-restore-on-future-timestamp.md) | All reports of such a key do. |
| A second restore, if a third has meanwhile stored a report that expires within 10 s | The first has moved up once more. |

Moving the loser up too only shifts the conflict to the next writer, as the last row shows. An atomic condition needs consensus, which [K15](bug-K15-concurrent-delete-count.md) discusses.
The first two rows alone could be ordered by a third field of the version, just above the expired report, which changes every record format. No error can replace the wrong answer: the restore learns of the other write
only from a replica that has already replaced it. A report of the second row that arrives after the restore is now [ordered again](bug-L54-L55-reports-race-on-future-timestamps.md).

**Cost.** A read of a restored report transfers the value from two replicas. A repeated store of one reads the present value on the commit thread. A comparison transfers all restored reports of its range.

**Tests.** In `ReportTest`, `concurrentRestoresWithEqualEventTimesHaveOneWinner`, `aReadReconcilesRestoredReportsWithEqualVersions` and `aRestoreThatFindsAnExpiryReplacesNoLaterConcurrentRestore` failed before the fix.
`StorageEngineTest.restoredReportsWithEqualHeadersAreOrderedByValue` covers the engine.
`CatchUpTest.replicasConvergeOnRestoredReportsWithEqualHeaders`, `ChangeListenerTest.restoredReportsWithEqualHeadersHaveDifferentFingerprints` and `ReportTest.aRestoreReplacesNoConcurrentReportFromJustAfterTheDelete` failed before
their fixes. `ReportTest.aRestoreReplacesNoConcurrentReportWithTheEventTimeOfAnExpiredOne` is expected to fail.
