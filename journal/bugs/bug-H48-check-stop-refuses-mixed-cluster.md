# H48: `check-stop` refused the upgraded nodes of a healthy mixed cluster

**Found by** a model tester of membership and ownership, in the fix of T19.

**Symptom.** With one old member in a group and another outside it, `check-stop` refused that group's upgraded nodes without end.

**Cause.** An old member counted as missed if a probe's result lacked it, also if that probe had not pinged it.

**Fix.** Only a probe that had the member among its peers counts.

**Test.** `AvailabilityTest.oldCoordinatorThatNobodyProbesDoesNotCountAsMissed` failed before the fix.
