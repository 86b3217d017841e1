# T15: `status` listed no problem for a rack without members

Found by a model tester of the core.

**Symptom.** Two `remove` commands, through nodes that could not reach each other, each removed one of a rack's two dead nodes. Every key then had two replicas, and `status` listed no problem.

**Cause.** The rule for racks took their names from the members.

**Fix.** A rack of the cluster's identity that has no member is reported as `MOVE_BLOCKED`, with the remedy. The race itself stays: `remove` must work without a quorum, and it loses nothing here.

**Test.** `AvailabilityTest.rackThatConcurrentRemovalsHaveEmptiedIsAProblem`.
