# T23: `check-stop` approved the receiver of a dead source

**Found by** a model tester of membership and ownership.

**Symptom.** The source of a handoff died, and another node became the target. `check-stop` approved the former receiver, and its stop failed the writes of the ranges in handoff.

**Cause.** Receivers were derived from the token map. Only its owner aborts a handoff, so that of a dead owner outlives a change of the map.

**Fix.** The ranges of the incoming handoffs that a member reports count too. Every release reports them, blocked ones first, so no format changes.

**Limit.** If the former receiver is silent too, no member reports the handoff, and `status` does not show that its writes fail.

**Test.** `AvailabilityTest`, condition `A3_CANCELLED_BESIDE_DEAD_A1`, failed before the fix.

**A lead of the same tester.** A coordinator's cut link counted only against owners, so a stop was approved beside a cut link to a receiver, and that coordinator's writes then failed.
A missed receiver now counts as out for that coordinator. `stopIsUnsafeIfACoordinatorMissesAReceiver` failed before.
