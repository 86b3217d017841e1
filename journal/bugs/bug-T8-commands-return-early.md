# T8 and T13: `confirm-disk` and `recover` reported success too early

**Found by** a model tester of membership, and a model tester of operator tools.

**Symptom.** `confirm-disk` of a LEAVING node returned before it voted. `recover` printed "Every range is available again" beside full disks, and during an unfinished restore.

**Cause.** Both waited for `ready`, which covered only target ranges, and ignores full disks and unloaded ranges.

**Fix.** `ready` also needs a vote on every owned range. `recover` waits until no range is unavailable, and fails with the cause after 10 s in which nothing works towards that.

**Cost.** None.

**Tests.** `DiskConfirmationScenarioTest.leavingNodeIsNotReadyUntilItsConfirmationTakesEffect`, `RecoveryMonitorTest`.
