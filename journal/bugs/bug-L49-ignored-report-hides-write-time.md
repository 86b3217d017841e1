# L49: an ignored report made `restore --match --changed-after` revert an earlier SET

**Found by** a model tester of the report and job fixes, on real processes. The fix of L41 was incomplete.

**Symptom.** Keys with a far-future timestamp and no reports got a `SET`, and then a late report that was ignored. A restore of the changes after both reverted 200 of 200.

**Cause.** The `SET` found no report history, so it stored its time as the key's [date](bug-K11-future-timestamp.md). The ignored report turned its version into `MERGED_WITH_REPORT`.
`WriteDates.readWriteTimeMicros` then read the write-time record instead, found none, and returned the future timestamp.

**Fix.** It reads the date for that kind too, since such a version was `PLAIN` when it was written. That costs the same one read. The limits of L41 for keys without reports apply.

**Test.** `EndedJobTest.theTimesOfARestoreFindASetAboveAFarFutureTimestampAfterAnIgnoredReport` failed before the fix.
