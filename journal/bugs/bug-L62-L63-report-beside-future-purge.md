# L62 and L63: a repeated report undid a DEL after a purge under wrong clocks

**Found by** the simulator, once its random schedules reached timestamps far in the future. They never had, although the fixes of [K11](bug-K11-future-timestamp.md) regressed four times.

**The schedules.** Every seventh seed runs once more, so the existing runs are unchanged. That run first deletes and purges keys while all clocks are 3 hours to a year ahead, and corrects the clocks. Every later `SET` or `DEL` in those ranges
exceeds that purge. All checks apply. Three needed an equivalent form, since they took a timestamp for a time: the expiry of a report is looked up by its event time, a limited restore ends by true time, and the clocks are
stepped ahead while the last tombstones are purged. `ReportOrderChecker` adds keys that are compared with a model of the documented order, with ties, repetitions, event times that are ahead, and pairs of concurrent writes.

**Symptom.** In 47 of the first 200 runs, a report overlapped a `SET`, a `DEL` or a job, and lost to it. Its repetition, or an earlier report, then took effect.

**Cause.** The fix of [W24](bug-L40-undated-records.md) raises the date only for a report at a future timestamp. Here the report had its ordinary timestamp, and the other write went above the purge.

**Fix.** Such a report has to query anyway, since it is older than the purge. If that query finds a round far in the future, the report first raises the key's [minimum date](bug-W38-overlapping-writes-lower-the-date.md) to its event time.
A following `SET` could still lose that date, if its query took the tombstone of a replica that had missed the report for a key without reports. It now counts the report history of both replies.

**Cost.** Only in such ranges, until the time of that purge: a report takes four round trips instead of three, and stores a date.

**L63.** A `SET` or `DEL` at a future timestamp always beats a concurrent report, so the report's date must stand for it. A first report lost that date if the other write had seen a later purge round, since date records are ordered by that round.
The minimum date is ordered by the date alone, which fixes that case. Since [W37](bug-W37-deleted-report-returns-in-two-schedules.md), a purge also moves no key with a report history into the future.

**What remains.** In two cases the report is acknowledged and lost, and the key takes the next report that is later than the true time of the `SET` or `DEL`. No report from before that time applies.

| Case | Why no local rule or refusal exists |
|---|---|
| A third write, a report with an earlier event time, reads the dates before the first report has stored its own. | It reads exactly what it would without the first report, so it must apply. The first report cannot store itself again, since a read may have returned it before the `DEL`. With the date first, the retry of a failed report would be rejected by its own date. |
| The other write is the one that moves the key into the future, and the report meets no purged round there. That is a first report during the range's first such purge, or any report beside the reservation of a job that was interrupted under wrong clocks. | The report's quorum may hold no trace of the future timestamp, and the write's quorum none of the report. Refusing reports once the write has inherited a report history would also block every key that has ignored a late report. |

The first case would need a third store that announces the report, and other reports would have to wait for a coordinator that may be dead. Letting all writes of such a key share one timestamp would order them
exactly, but a concurrent `restore --match` would then replace a `DEL`. The random schedules omit these overlaps.

**Tests.** In `FutureTimestampTest`, both cases of `aRepeatedReportChangesNothingAfterAConcurrentDeleteThatExceedsAPurgeUnderWrongClocks`, and `aRepeatedFirstReportChangesNothingAfterAConcurrentDeleteThatHasSeenALaterPurge`, failed before their fixes.
`anEarlierReportPassesNoDeleteThatHasReplacedAConcurrentReport` and `aRepeatedFirstReportChangesNothingAfterAConcurrentDeleteThatHasSeenAnUnfinishedPurgeUnderWrongClocks` are expected to fail.
