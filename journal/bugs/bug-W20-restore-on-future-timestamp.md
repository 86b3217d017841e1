# W20: on a key with a future timestamp, RESTOREREPORT let a deleted report return

**Found by** a model tester of the first fix for [K11](bug-K11-future-timestamp.md), on real processes. Release 0.5.0 has it too.

**Symptom.** On a key that was written while two racks' clocks were ahead: a report, a `DEL`, a `RESTOREREPORT` of an earlier report, and a repetition of the first. The repetition took effect.

**Cause.** Such a key orders reports by the time in the write id. A restore puts its event time there, and so dropped the time of the `DEL`. On other keys the timestamp keeps that. `import` and `restore --match` had the same mistake.

**Fix.** Before any of the three replaces such a record, it stores that record's time on a quorum, as the key's *date* (`WriteDates`). A report that finds a future timestamp then reads the date, and must exceed it.
The date is a tombstone under a hidden key of the same slot, so repair, moves and backups carry it. It only rises, so a late or repeated store of it is harmless, and a writer that fails after it has stored only what was already true.

Writing the tests showed a second bug. A `RESTOREREPORT` went 3 microseconds above the tombstone and a concurrent report stayed at its timestamp, so the restore won with an earlier event time. Both now take the same timestamp.

**Rejected.**

| Option | Reason |
|---|---|
| Storing the restored value as a dated write | `GETRECORD` would lose the event time, and a repeated restore would return 0. |
| Moving the key to a second time axis, above all real timestamps | Every rule would hold unchanged, but the key would stay slow for ever, and purges, expiry and the times of `--match` would all have to know the axis. |

**What remains.** A report learns only the version that superseded it. If that is a report which has expired, a concurrent `RESTOREREPORT` still goes above both. See [W8](bug-W8-restored-version-collision.md).

**Cost.** Only on such keys: a report takes four round trips instead of three, and a restore or a job's write two more.

**Tests.** In `FutureTimestampTest`, `aDeletedReportStaysIgnoredAfterAnEarlierOneIsRestored` (for all three commands), `aDeletedReportThatIsAheadStaysIgnoredThroughRepeatedRestores`,
`aReportFromBeforeTheCorrectionStaysIgnoredAfterARestore` and `aRestoreReplacesNoLaterConcurrentReport` failed before the fix.
