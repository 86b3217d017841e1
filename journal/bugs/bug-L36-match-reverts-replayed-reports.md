# L36: `restore --match --changed-before` reverted replayed reports

Found by a model tester of the operator's tools and the disk. 0.5.0 has it too.

**Symptom.** A key was deleted between the two times, and its latest report replayed later by `RESTOREREPORT` or `import`. The restore, or its repetition, reverted all 100 such keys.

**Cause.** A restored report has the timestamp of the record that it replaced, and the selection took that for the time of the write.

**Fix.** A record with an event time is selected by that, as the manual says.

A `RESTOREREPORT` between the restore's read and its store was reverted too. With `--changed-before`, the restore now reads a deleted key or a restored report again after its permit. That leaves one round trip,
in which [the report can still lose](bug-L28-import-races-restorereport.md).

**Cost.** Such keys take two more round trips. It caused [W30](bug-W30-times-miss-restored-reports.md), which is fixed.

**Tests.** `theTimesOfARestoreLeaveAReplayedReportFromBeforeThem` and `aReportThatIsRestoredBetweenTheReservationAndTheStoreOfALimitedRestoreStays` in `EndedJobTest`.
