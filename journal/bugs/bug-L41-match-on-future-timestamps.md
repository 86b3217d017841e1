# L41: the times of `restore --match` ignored the true time of a key with a far-future timestamp

Found by a model tester of the fixes to versions and time. 0.5.0 has it too, for `SET`.

**Symptom.** After two racks' clocks had been 2 h ahead, times that enclosed bad writes changed none of 100 keys, and `--changed-after` alone reverted all 50 earlier good ones.

**Cause.** Every later write of such a key inherits the timestamp, which the selection compared with the times.

**Fix.** A report is selected by its event time alone. Any other write is selected by its [write time](bug-W21-times-miss-writes-above-future-reports.md), or without a report history by the key's [date](bug-K11-future-timestamp.md).

**Unknown times.** A key without a report history has no date for the writes of the last 5 minutes before its timestamp, and an interrupted job replaces the date. While the timestamp is ahead, the command now sees that,
leaves the key, names it, and exits with 1. A job's own write has a permanent time.

**What remains.** Once cluster time has passed the timestamp, the date is purged, and the record equals one that was written at that timestamp. The timestamp then counts, which is never before the true time.
A fix must keep something for good, in the record or beside it:

| Option | Verdict |
|---|---|
| A permanent date | After a purge under wrong clocks, every key of the range that is set or deleted would keep a record for good, however briefly it lived. Deleted keys without reports must leave nothing. |
| A date that the key's `DEL` removes | Every `DEL` and expiry would have to look for one, since nothing marks the key any more. |
| The time in the write id | It has 46 unique bits, and the time needs 43. Concurrent writes of such a key share their timestamp, so they need those bits most. |
| A marker in the write id | It allows only the refusal, takes unique bits too, and matches some ids of earlier releases. |

**Tests.** `EndedJobTest.theTimesOfARestoreFindAWriteAboveAFarFutureTimestampByItsTrueTime`, `aRestoreNamesAKeyWhoseDateAnInterruptedRestoreHasReplaced` and
`aRestoreNamesAKeyWithoutReportsThatWasWrittenShortlyBeforeItsTimestamp`. `theTimesOfARestoreFindASetOfAKeyWithoutReportsAfterItsFutureTimestampHasPassed` was expected to fail.

**Since 0.7.0.** The record of each write [holds its write time](../jobs-on-proposals.md), so no key is left undecided. The cases pass in `RestoreSelectionTest`.
