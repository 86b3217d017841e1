# L76: on a key with a far-future timestamp, a repeated import replaced a later SET

**Found by** a model tester of the core, on real processes. The fixes of [K11](bug-K11-future-timestamp.md) and [W12](bug-W12-import-ties.md) caused it; no release has it.

**Symptom.** A report that was 120 s ahead was imported, the key was set, and the import was repeated. It replaced 100 of 100 values.

**Cause.** The `SET` has the replaced event time for its date, and the import won a tie with it, as with a report.

**Fix.** An import loses a tie with a dated write. That costs nothing.

**Test.** `FutureTimestampTest.aRepeatedImportOfAReportThatIsAheadReplacesNoLaterSet` failed before the fix.
