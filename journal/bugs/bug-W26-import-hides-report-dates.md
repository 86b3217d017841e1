# W26: after an import of a key with a far-future timestamp, a repeated report undid a DEL

**Found by** a model tester of the report and job fixes, on real processes. The fix of [W24](bug-L40-undated-records.md) was incomplete; no release has it.

**Symptom.** A key had been reset, and `import` stored a report on it. A report that was 60 s ahead then overlapped a `DEL`, and its repetition revived 113 and 74 of 200 keys.

**Cause.** The reports of such a key share a timestamp t and store their dates at t - 1. The imported report shared t too, but stored its date at t. That record superseded the date of every later report.

**Fix.** A job's report that shares the timestamp and has a valid event time stores its date at t - 1. Its version is at least that of the replaced record, so versions reject the earlier reports even if that store loses. There is no new message, format or cost.

The first fix left a job that goes above the record. It stored its date at t, and if it failed before its reservation, the key stayed at t and the symptom returned. Now every write that replaces a valid report stores its date at t - 1.
A report or job that has read a date record with a higher timestamp stores its own at that one, so the later date wins.

**Tests.** In `FutureTimestampTest`, `aRepeatedReportChangesNothingAfterAnImportAndAConcurrentDelete` and `aRepeatedReportChangesNothingAfterAFailedImportAndAConcurrentDelete` failed before their fixes.
