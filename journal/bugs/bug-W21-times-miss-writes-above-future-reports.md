# W21: the times of `restore --match` missed a write above a future report

Found by a model tester of the operator's tools and the disk. 0.5.0 has it too.

**Symptom.** A key held a report whose event time was ahead, and a bad `SET` or `DEL` followed. Times that enclosed that write changed none of 200 keys. Times after it reverted it, although it was not within them.

**Cause.** The write takes the report's timestamp plus 3 microseconds, and the selection took that for its time.

**Fix.** A write without an event time whose timestamp is over 1 s ahead, of a key with a report history, stores its true time under a hidden key (`WriteDates.storeWriteTime`). That record has the timestamp of the write,
so it describes no other. A restore with times reads it for each key that differs. A `SET` or `DEL` stores it first. A job stores a [job time](bug-W30-times-miss-restored-reports.md) first, so none is lost if its node dies.

**Rejected.** The write id has no room for a time beside its unique bits, and a marker there would match some ids of earlier releases. A dated version, as far-future keys use, must state the replaced event time.

**Unknown times.** A later write that fails has already replaced the write time. Its record then has a higher timestamp than the key, which shows that. A write from before feature level 4 has no record,
which shows while its timestamp is ahead. The command leaves such a key unless the times select or exclude it either way, names it, and exits with 1. Keeping the earlier time would cost every such `SET` a read.

**Limits.** Once its timestamp has passed, a write from before feature level 4 counts as made then. No fix can exist, since nothing stored its time, and its record equals one that was written at that timestamp; see [L41](bug-L41-match-on-future-timestamps.md).
A timestamp that is ahead by at most 1 s counts too, which is the tolerance of cluster time. Neither is ever before the true time, so no write after `--changed-before` is reverted.

**Cost.** Such a write takes one more round trip, and its key keeps one more permanent tombstone. The simulator's `TOMBSTONES_PURGED` allows that for keys with reports.

**Tests.** The three cases of `EndedJobTest.theTimesOfARestoreFindAWriteAboveAFutureReportByItsTrueTime` failed before the fix. `theTimesOfARestoreLeaveALaterSetAboveAFutureReport` guards the other direction.
`theTimesOfARestoreFindAValueAboveAFutureReportWhoseImportDiedAfterItsStore` and `aRestoreNamesAKeyWhoseWriteTimeAFailedSetHasReplaced` cover the later changes; before them, both keys stayed without a message.
`FutureTimestampTest.theTimesOfARestoreFindASetFromBeforeAnUpgradeAfterItsFutureTimestampHasPassed` was expected to fail.

**Since 0.7.0.** The write time is [in the record](../jobs-on-proposals.md), and the command refuses times from before the upgrade without a flag. See `FutureTimestampJobTest.theWriteTimesAreExactOnlyAfterTheFutureTimestampOfASetFromBeforeAnUpgrade`.
