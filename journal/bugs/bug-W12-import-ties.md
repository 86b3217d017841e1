# W12: an edited export changed only half of the reports

Found by a model tester of backups: 513 of 1,000 records were skipped as having "a later value".

**Cause.** `RecordImport` compared whole versions, so the hash of `SETNEWER` broke the tie of equal event times.

**Fix.** It compares event times, and the import wins a tie. The record is stored one microsecond above the report, so a report of the next millisecond applies.

**Test.** `EndedJobTest.anImportedReportReplacesOneOfTheSameEventTime`.
