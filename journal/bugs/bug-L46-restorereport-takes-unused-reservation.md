# L46: after a killed import, `RESTOREREPORT` made a key ignore later reports

Found by a model tester of the job and storage fixes: up to 3,456 keys per run ignored a `SETNEWER` from before the import.

**Cause.** On a key with a restored report, `RESTOREREPORT` moved to the timestamp of any reservation. That of an import is usually the present, and stays if the import is killed.

**Fix.** It moves only to the reservation of a restored report that it beats, which is normally microseconds above the key. It loses to the job's other writes by event time in any case.

**What remains.** One record holds a key's reservations, so after two interrupted jobs only the higher one counts. The delayed store of the other's report can then replace a later `RESTOREREPORT`.
That command reads the same records as after one killed import, so a local rule must treat both alike:

| Rule | Result |
|---|---|
| Move toward any open reservation, within the key's millisecond | Built and undone. It beats the report of the first job, but then one killed import between two concurrent `RESTOREREPORT`s lets the earlier event time win. |
| Move to the reservation | That is this bug. Nothing less beats the report of a second job, which must be stored at the first job's timestamp. |
| Refuse beside an open reservation | Every replay after one killed import would fail until that import is repeated. |

A fix needs a new mark in the reservation, and a refusal that only another job or write ends.
`theFirstOfTwoInterruptedJobsLosesToALaterRestoreReport` and `theSecondOfTwoInterruptedJobsLosesToALaterRestoreReport` were expected to fail. `theLaterOfTwoRestoredReportsWinsAlthoughAnImportIsKilledBetweenThem` failed under the first rule.

**Test.** `EndedJobTest.aRestoreReportAfterAKilledImportHidesNoLaterReport`.

**Since 0.7.0.** Jobs are [proposals](../jobs-on-proposals.md) and reserve nothing. The two tests pass in `EndedJobTest`.
