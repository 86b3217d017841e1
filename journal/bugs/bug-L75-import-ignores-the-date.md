# L75: `import` skipped later reports of a key with a far-future timestamp that had been reset

**Found by** a model tester of the core, on real processes. 0.5.0 skips them too, but has no such reset.

**Symptom.** Keys without reports were written under clocks that were 2 h ahead, and reset by a `SET`. An import of later reports skipped 100 of 100, and exited with 0. `SETNEWER` applied them.

**Cause.** The import compared the event time with the value's timestamp. A `SET` without a report history, and a job's value, state their time only in the [date record](bug-K11-future-timestamp.md).

**Fix.** If the value is no report and its timestamp is far, the import reads the key's date, as `SETNEWER` and `RESTOREREPORT` do. A value without a date still stays.

**Cost.** Two more round trips for such a key.

**Tests.** In `FutureTimestampTest`, three cases of `anImportedReportIsOrderedAgainstAValueByItsTrueTime` failed before the fix. `anImportedReportReplacesNoValueWithoutADate` guards the other direction.
