# L27: `restore --match --changed-before` overwrote late reports

Found by a model tester of the fix of L11, before any release had it: 325 of 21,534 reports that arrived 5 s after their event time were read back, and then reverted.

**Cause.** The restore stored a value without an event time at 3 s before its read. A report that arrived between the read and the store, from after `--changed-before` but before that time, applied and then lost.

**Fix.** The due time is at most `--changed-before`, so every write that the times exclude is above the restore's. Such a restore therefore counts as made at that time, and not when it ran.

**Test.** `EndedJobTest.aLateReportFromAfterTheTimesOfARestoreStays`.
