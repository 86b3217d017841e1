# L39: two concurrent imports ended with the earlier report

Found by a model tester of the job and storage fixes: 13-38% of the keys that both files had. 0.5.0 has it too.

**Cause.** An import goes above an open reservation, because that job may have ended, and its delayed store must lose. If the job was a running import of a later record, that stored below, lost, and reported success.

**Fix.** Both sides write first and read second. An import whose version is not its event time reads the key again after its reservation, and skips a later value. Every import reads the reservations and the key after its store.
If another job has an earlier report above its record, it reserves and stores again. Only the later record does so, so this ends. A report counts as a job's if its reservation exists, or if it is closer than a `DEL` and a `RESTOREREPORT` would be.

**Rejected.** Staying below a later report's reservation would let an ended job replace a later import. Waiting for the reservation to close needs a timeout.

**Limits.** If the later record is stored between the other import's read and its store, a read can return the earlier report until the second store. If the import of the later record is interrupted then, it has to be repeated.
To hide that state, the store would have to be conditional, or a read would have to wait for a job that may have ended. `noReadFindsTheEarlierReportOfAConcurrentImportAfterTheLaterOne` was expected to fail.

**Restores.** `restore --match` at first had no read after its store, so a concurrent import of an earlier report replaced its value. It now makes the same check (`JobRead.isOvertakenByEarlierJob`), unless it deletes the key, which an import may undo.

**Cost.** Two more round trips per key, and four for a restored report. A restore takes two more for each key that it changes.

The table compares the import with 0.5.0, including all other changes of this release. It has three alternated runs of 100,000 new keys of 200 bytes, on three nodes that shared one machine of 32 AMD EPYC cores.
Other work kept its load average at 150-215, so the CPU times are the more reliable figures. An import of values first waits 3 s.

| Records | Release | Duration, s | CPU of the nodes, s |
|---|---|---|---|
| Values | 0.5.0 | 5.5, 5.4, 3.2 | 19.5, 22.0, 16.4 |
| Values | 0.6.0 | 8.8, 9.3, 7.5 | 23.3, 25.6, 24.0 |
| Reports | 0.5.0 | 4.7, 5.3, 3.8 | 19.5, 20.0, 19.7 |
| Reports | 0.6.0 | 6.7, 7.7, 5.6 | 27.5, 33.5, 28.3 |

One command had up to seven round trips under one deadline. Through a proxy that delayed the nodes' TCP links each way, 2,000 values, reports and restored reports were all imported at 50 and 100 ms, in one run each.
At 150 ms the reports failed with exit code 1 after a minute, which 0.5.0 imported. They passed with `--request-timeout-ms 4000`, and [a slow command is now split](bug-import-between-distant-nodes.md).

**Tests.** The four cases of `EndedJobTest.twoConcurrentImportsEndWithTheLaterRecord` failed before the fix, and so did those of `aRestoreAndAConcurrentImportEndWithTheLaterRecordOfTheBackup`, and `aRestoreBeatsAConcurrentImportOfAnEarlierReport`. `aLateImportLeavesAnEarlierReportThatAClientHasRestoredAfterADelete` guards against a second store over a client's write.

**Since 0.7.0.** The store is conditional, since imports are [proposals](../jobs-on-proposals.md). The test passes in `ConcurrentJobTest`.
