# L41: the times of `restore --match` ignored the true time of a key with a far-future timestamp

Found by a model tester of the fixes to versions and time. 0.5.0 has it too, for `SET`.

**Symptom.** After two racks' clocks had been 2 h ahead, times that enclosed bad writes changed none of 100 keys, and `--changed-after` alone reverted all 50 earlier good ones.

**Cause.** Every later write of such a key inherits the timestamp, which the selection compared with the times.

**Fix.** A report is selected by its event time alone. Any other write is selected by its [write time](bug-W21-times-miss-writes-above-future-reports.md), or without a report history by the key's [date](bug-K11-future-timestamp.md).

**Limits.** A key without a report history has no date for the writes of the last 5 minutes before its timestamp, and its date is purged once cluster time has passed that. The timestamp then counts, which is never before the true time.
Keeping the date would leave a permanent record of every key in a range that was purged under wrong clocks.

**Test.** `EndedJobTest.theTimesOfARestoreFindAWriteAboveAFarFutureTimestampByItsTrueTime`.
