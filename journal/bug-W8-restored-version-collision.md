# W8: concurrent restored reports could share a version

**Found by** a model tester of client histories, with two values that it chose to collide.

**Symptom.** Two concurrent `RESTOREREPORT`s of a deleted key, with one event time, left different values on the replicas for good. Reads alternated between them.

**Cause.** A restored version has room for 20 bits of the value's hash, and replicas and queries compared only versions.

**Fix.** Between restored reports with equal headers, the higher value wins, in the storage engine and in queries. A query no longer tells replicas such a version as known, so it gets both values, and writes the winner back if they differ.

A lead of the same report was confirmed in the simulator. A `RESTOREREPORT` that found a restored value expired went above it, and replaced a concurrent one with a later event time that had found the value live and shared its timestamp.
Within 10 s of that expiry, the later one now takes the same higher timestamp, so event times decide.

**Rejected.** A wider version changes every record format. Detecting the collision by a read after the store does not survive a crash of the coordinator.

**What remains.** Repair compares headers. If the hashes collide (odds 2^-20) and a replica also misses the winning store, it keeps the other value until a read or write of the key. No majority returns that value,
unless a second replica is first rebuilt from that one.

**Cost.** A read of a restored report transfers the value from two replicas. A repeated store of one reads the present value on the commit thread.

**Tests.** In `ReportTest`, `concurrentRestoresWithEqualVersionsHaveOneWinner`, `aReadReconcilesRestoredReportsWithEqualVersions` and `aRestoreThatFindsAnExpiryReplacesNoLaterConcurrentRestore` failed before the fix.
`StorageEngineTest.restoredReportsWithEqualHeadersAreOrderedByValue` covers the engine.
