# W20: on a key with a future timestamp, RESTOREREPORT lets a deleted report return

**Found by** a model tester of the fix for [K11](bug-K11-future-timestamp.md), on real processes. Release 0.5.0 has it too. **Open.**

**Symptom.** On a key that was written while two racks' clocks were ahead: a report, a `DEL`, a `RESTOREREPORT` of an earlier report, and a repetition of the first. The repetition takes effect.

**Cause.** Such a key orders reports by the time in the write id. A restore puts its event time there, and so drops the time of the `DEL`. On other keys the timestamp keeps that.

**Options, neither built.** Storing the restored value as a dated write keeps the time of the `DEL`, but `GETRECORD` would lose the event time and a repeated restore would return 0. A second record for the time of the `DEL`,
like a job's reservation, would keep both.

**Test.** `FutureTimestampTest.aDeletedReportStaysIgnoredAfterAnEarlierOneIsRestored` is expected to fail.
