# W2: a slow read returned a report that must be ignored

**Found by** a model tester of client histories: first by its checker on a hot key during a rebuild, then in 90 of 100 directed reads.

**Symptom.** A `GET` had one reply. A `DEL` was acknowledged, and then an older report reached the replica that lacked the `DEL`. That replica's reply made the `GET` return the report, which the key holds in no order.

**Cause.** A report is stored without a query, so it can be a replica's latest record although it is below an acknowledged write. The write-back succeeded whatever the other replicas held.

**Fix.** If only one reply has the latest record and that has the version of a report, its write-back is a *confirmation*: each replica tells whether it holds a later record. If one of the quorum does, the query
is repeated. The same mistake was in a read that shares its query with a write, in the expiry of such a report, in `RESTOREREPORT` and in the reads of jobs, so `Operation` confirms for all of them.

Repeating alone does not end on a key that gets reports continuously, because each is superseded before its confirmation arrives. A report is valid if a quorum had it as the latest record at any time,
so each replica remembers in `RecentReports` those that it had. A confirmation is encoded as a new report with an infinite deadline, which 0.4.0 and 0.5.0 answer correctly, without that memory.

**Cost.** No further round in the usual case. One more for an expired report, a pipelined read and write, or a restore, if the replies differ. Each stored report takes a hash and one write to a table of 128 KiB; that was not measured.

**Tests.** The four `aSlow...` tests of `IgnoredReportTest` failed before the fix. Its test of a hot key fails without `RecentReports`.
