# W17 and W18: two comparisons of a job's records

Found by a model tester of the fix of L11.

| ID | How it showed | Cause | Fix | Test in `EndedJobTest` |
|---|---|---|---|---|
| W17 | The times of `--match` missed the reports that a wrong restore had written. | Only the later of timestamp and event time counted, which was that of the replaced report. | The event time selects too, if the record precedes the command. | `theTimesOfARestoreFindARestoredReportByItsEventTime` |
| W18 | A repeated import ended with a key's first line, if its second was a future report. | The first line was stored a microsecond above that report, and so counted as later. | A report replaces a job's value of the same millisecond. | `aRepeatedImportEndsWithTheSameFutureReport` |
