# L46: after a killed import, `RESTOREREPORT` made a key ignore later reports

Found by a model tester of the job and storage fixes: up to 3,456 keys per run ignored a `SETNEWER` from before the import.

**Cause.** On a key with a restored report, `RESTOREREPORT` moved to the timestamp of any reservation. That of an import is usually the present, and stays if the import is killed.

**Fix.** It moves only to the reservation of a restored report that it beats, which is normally microseconds above the key. It loses to the job's other writes by event time in any case.

**Limits.** One record holds a key's reservations, so after two interrupted jobs only the higher one counts. The delayed store of the other can then replace a later `RESTOREREPORT`.
`theFirstOfTwoInterruptedJobsLosesToALaterRestoreReport` is expected to fail. No fix was tried; it needs a reservation record per job.

**Test.** `EndedJobTest.aRestoreReportAfterAKilledImportHidesNoLaterReport`.
