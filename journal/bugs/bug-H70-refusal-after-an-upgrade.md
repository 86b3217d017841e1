# H70: after an upgrade, a report got ERR although all clocks were correct

**Found by** a model tester of the last fixes, on real processes. The refusal in the last 5 minutes of [K11](bug-K11-future-timestamp.md) caused it.

**Symptom.** A report was 4 minutes ahead, and a `SET` or `DEL` replaced it before the upgrade from 0.5.0 had ended. Until 4 s before that event time, earlier reports then got an `ERR` that blames wrong clocks. They would have been ignored, so nothing is lost.

**Cause.** A `SET` or `DEL` that is ahead and has no write-time record counted as made under wrong clocks. That record is stored only from feature level 4 on.

**Fix.** A write above a report is 1 to 3 microseconds above a whole millisecond. So a timestamp in the first 31 microseconds of one no longer counts as wrong for lack of a write time. A `SET` or `DEL` with a report history
now skips those microseconds unless it inherits the millisecond, so no write of this release under wrong clocks loses the refusal. Of those that an earlier release made, about 3% keep its behaviour in their last 5 minutes: an `OK` without effect.

**Rejected.** Skipping the rule for 5 minutes after level 4 began needs that instant stored on every node, and drops reports under wrong clocks meanwhile.

**What remains.** Both cases are refusals.

| Case | Why no safe rule exists |
|---|---|
| Over ten writes replaced the report before the upgrade ended. | Their timestamp equals one from wrong clocks. Each further microsecond that is exempted silences more refusals. |
| An `import` of a future report was interrupted on a key without reports, and a `SET` or `DEL` followed. | That write must exceed the reservation. An `OK` would drop a report that is later than every write, and letting it pass would expose near timestamps to the [races](bug-L62-L63-report-beside-future-purge.md) of far ones. The error now names this cause too. |

**Cost.** None.

**Tests.** In `FutureTimestampTest`, `aRepeatedReportThatWasDeletedBeforeAnUpgradeIsAcknowledged` failed before the fix, and `noSetUnderWrongClocksLooksAsIfItFollowedAValidReport` guards the other direction.
`aRepeatedReportThatWasDeletedElevenTimesBeforeAnUpgradeIsAcknowledged` and `aReportTakesEffectAfterASetAboveTheFutureReportOfAnInterruptedImport` are expected to fail.
