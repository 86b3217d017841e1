# T16: two `remove` commands emptied a rack

**Found by** a model tester of the fixes.

**Symptom.** Two removals within 1 s both passed the check for the last node of a rack.

**Cause.** The fix of T5 put a probe of 1 s between that check and the removal.

**Fix.** A member whose removal is under way no longer counts as staying, and the check is repeated after the probe.

**Cost.** None.

**Tests.** `NodeLifecycleTest.concurrentRemovalsDoNotEmptyARack`.
