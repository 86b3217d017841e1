# H51: a killed import of a future report left a permanent tombstone

A lead of a model tester of backups. The fix of L11 introduced it, and no release has it.

**Cause.** The job gave the key a report history before its store, to announce its reservation.

**Fix.** The [reservation fence](bug-L11-backdated-job-writes.md) replaced the announcements, so a job changes nothing of a key before its store.

**Test.** `EndedJobTest.aJobThatEndsBeforeItsStoreLeavesNoRecordOfAnAbsentKey`. On the commit before the fix, both its cases find the tombstone.
