# L62 and L63: a repeated report undid a DEL after a purge under wrong clocks

**Found by** the simulator, once its random schedules reached timestamps far in the future. They never had, although the fixes of [K11](bug-K11-future-timestamp.md) regressed four times.

**The schedules.** Every seventh seed runs once more, so the existing runs are unchanged. That run first deletes and purges keys while all clocks are 3 hours to a year ahead, and corrects the clocks. Every later `SET` or `DEL` in those ranges
exceeds that purge. All checks apply. Three needed an equivalent form, since they took a timestamp for a time: the expiry of a report is looked up by its event time, a limited restore ends by true time, and the clocks are
stepped ahead while the last tombstones are purged. `ReportOrderChecker` adds keys that are compared with a model of the documented order, with ties, repetitions, event times that are ahead, and pairs of concurrent writes.

**Symptom.** In 47 of the first 200 runs, a report overlapped a `SET`, a `DEL` or a job, and lost to it. Its repetition, or an earlier report, then took effect.

**Cause.** The fix of [W24](bug-L40-undated-records.md) raises the date only for a report at a future timestamp. Here the report had its ordinary timestamp, and the other write went above the purge.

**Fix.** Such a report has to query anyway, since it is older than the purge. If that query finds a round far in the future, the report first raises the date to its event time, or to the present if that is later.
A following `SET` could still replace that date, if its query took the tombstone of a replica that had missed the report for a key without reports. It now counts the report history of both replies.

**Cost.** Only in such ranges, until the time of that purge: a report takes four round trips instead of three, and stores a date.

**What remains** (L63). A `SET` or `DEL` at a future timestamp always beats a concurrent report, so the report's date must stand for it. That fails in two cases:

| Case | Why |
|---|---|
| A third write, a report with an earlier event time, reads the date before the first report has stored it. | The record and the date are two stores. With the date first, the retry of a failed report would be rejected by its own date. |
| The report is the key's first, and the other write has seen a later purge round. | That write stores its own date under the higher timestamp. Reading the date first would slow every `SET` of the range again, and still leave the race. |

The report is then acknowledged and lost, and the key takes the next report that is later than the true time of the `SET` or `DEL`. No report from before that time applies. Letting all writes of such a key share one timestamp would order them
exactly, but a concurrent `restore --match` would then replace a `DEL`. The random schedules omit these two overlaps.

**Tests.** Both cases of `FutureTimestampTest.aRepeatedReportChangesNothingAfterAConcurrentDeleteThatExceedsAPurgeUnderWrongClocks` failed before their fixes. `anEarlierReportPassesNoDeleteThatHasReplacedAConcurrentReport` is expected to fail.
