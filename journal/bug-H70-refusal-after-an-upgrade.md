# H70: after an upgrade, a report got ERR although all clocks were correct

**Found by** a model tester of the last fixes, on real processes. The refusal in the last 5 minutes of [K11](bug-K11-future-timestamp.md) caused it. **Open; no fix was built.**

**Symptom.** A report was 4 minutes ahead, and a `SET` or `DEL` replaced it before the upgrade from 0.5.0 had ended. Until 4 s before that event time, earlier reports then got an `ERR` that blames wrong clocks. They would have been ignored, so nothing is lost.

**Cause.** A `SET` or `DEL` that is ahead and has no write-time record counts as made under wrong clocks. That record is stored only from feature level 4 on.

The same `ERR` follows an interrupted `import` of a future report on a key without reports. The next `SET` or `DEL` goes above that reservation, and so is ahead without a report history. There an `OK` would drop a report that is later than every write.

**The fix to try.** Skip that rule for one event-time limit after level 4 began. No node stores that instant, and counting from its own start would drop reports silently after every restart. Undoing the refusal would bring back the silent loss, which is worse.

**Test.** `FutureTimestampTest.aRepeatedReportThatWasDeletedBeforeAnUpgradeIsAcknowledged` is expected to fail.
