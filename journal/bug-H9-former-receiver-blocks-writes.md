# H9: writes were refused after a former receiver rebooted

**Found by** a model tester of membership.

**Symptom.** The source of a handoff died, another node became the target, and the receiver rebooted. Writes to that range failed until the source returned.

**Cause.** Without a proof the receiver's refusal does not count, so writes need a takeover. Only a node that was both the former receiver and the target began one.

**Fix.** The former receiver makes the takeover even if it is not the target. If it has lost its disk and so does not know of the handoff, the target does. A wiped receiver whose range has the dead owner as its target again is not covered: both nodes of that handoff are then lost, and `remove` ends it.

**Cost.** The few ranges that were in handoff may move twice.

**Tests.** `HandoffScenarioTest.writesResumeAfterAFormerReceiverRebootsWhileTheOwnerIsDown`.
