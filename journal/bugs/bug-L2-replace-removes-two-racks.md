# L2: two replacements removed the intact nodes of two racks

**Found by** a model tester of membership.

**Symptom.** Two `--replace`s ran, all machines lost power, and the old ones booted 20 s late. Both were removed for good, and 1,000 of 1,000 writes that only they held were lost. A stopped node was also removed beside a dead or rebuilding replica.

**Cause.** `NodeReplacement` asked whether the *targets* in the other racks were UP. A target may be a joiner without data, or an owner that cannot vote. The memory that the predecessor was handing off was volatile.

**Fix.** The replacement removes a predecessor only if gossip reports it DOWN (the node's own isolation does not count), it does not answer over TCP, and a new status poll shows voting owners in both other racks for all its ranges. A LEAVING predecessor is removed only if it was already LEAVING when the replacement joined, and has never answered it. A wait of 20 s is reported as `MOVE_BLOCKED`. `--replace` of a node that still has independent tokens in a half-converted rack is refused; it was ignored.

Rebuilding first and removing afterwards would be safer still, but a JOINING node is not the target while its predecessor is NORMAL, so it needs a new gossip state.

The other uses of `isUp` were read. Apart from `Recovery` (L4) and `remove` (T5), they choose peers, pace work or word a status. `NameConflictResolver` starts a leave, which loses no copy.

**Cost.** The removal begins about 2 s later. If the predecessor dies during the handoff, an operator must `remove` it, also after a restart of the replacement.

**Tests.** `ReplacementTest`: `predecessorsThatBootLateAfterAPowerLossFinishTheirHandoffs`, `stoppedNodeIsNotRemovedWhileAnotherRackHasNoVotingOwner`, `restartedReplacementDoesNotRemoveAPredecessorThatWasHandingOff`, `predecessorThatLacksOnlyDatagramsIsNotRemoved`.
