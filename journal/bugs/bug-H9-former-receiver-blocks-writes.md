# H9: writes were refused after a former receiver rebooted

**Found by** a model tester of membership.

**Symptom.** The source of a handoff died, another node became the target, and the receiver rebooted. Writes to that range failed until the source returned.

**Cause.** Without a proof the receiver's refusal does not count, so writes need a takeover. Only a node that was both the former receiver and the target began one.

**Fix.** The former receiver makes the takeover even if it is not the target. If it has lost its disk and so does not know of the handoff, the target does. If the target is the dead owner again, because the join was cancelled, the wiped receiver is LEAVING
and awaits a successor for those ranges. While their target is silent it now asks the witnesses, learns of its handoff, and makes the takeover. A wiped receiver that is not LEAVING, beside a dead owner and a dead target, is not covered;
a restart or `remove` of either ends that. It has no record of the handoff, and no reason to ask about a range that is not its own. Its answer cannot count either, since a clone would give the same one.
Only a new message from the witnesses could start its takeover, which three faults in one rack do not justify.

**Cost.** The few ranges that were in handoff may move twice.

**Tests.** `HandoffScenarioTest.writesResumeAfterAFormerReceiverRebootsWhileTheOwnerIsDown`, `TakeoverScenarioTest.writesResumeAfterACancelledJoinerIsWipedWhileItsSourceIsDown`. `writesResumeAfterANormalReceiverIsWipedWhileItsSourceIsDown` shows the rest, and is expected to fail.
