# A rollback of two racks stayed silent if the third was down at their start

**Found by** a model that checked the arguments of [the limits of any server](../limits-of-any-server.md). The simulator reproduced it.

**How it showed.** c1 saw writes of a1 and b1 after their snapshots, and then died. A later write reached a1 and b1, and both were restored. Once c1 returned, all three served, and that write was gone without any error.
With c1 running at their start, the same rollback makes both stale, and the range waits for `recover`.

**Cause.** Peers were asked for a node's progress only at its start. And the first message of the new generation replaced what c1 knew of the old one.

**Fix.** From feature level 6, a peer keeps the progress that a later generation has replaced, and an unproved range asks each witness for it before its first vote. If one has seen more than the directory had, the range votes only beside two *voting* witnesses, as a takeover does.
So one restored rack still catches up by itself, and two wait for each other until `recover --accept-data-loss`, which `status` names. The verdict is stored, because a restart would hide the evidence. So is the progress at each unproved start: a model tester showed that one restart before the third returned had still hidden the rollback.

**Rejected.**

- Making the node stale at that point. It would drop its role, which other unproved nodes need as a witness after a power loss of the site, and rebuild a copy that a catch-up completes.
- Waiting for the vote of each merged witness, whatever became of it. Three of 700 seeds hung, because one had handed its range off. The catch-up now starts again with the new owner.
- Only logging it. The nodes would answer as if the write had never happened.

**Cost.** Two restored racks now need `recover` also if the third was unreachable and has every write, since it cannot know that. `CloneScenarioTest.twoRolledBackRacksWaitForTheWritesOfTheThird` now runs that command, and still requires every value.
An unproved start sends one more request per witness.

**Still open.** The loss stays silent if the third rack saw nothing after the snapshots, or restarts between hearing the new processes and their question.

**Test.** `TwoRackRollbackTest.keyIsRefusedIfThePeerThatReturnsKnowsOfTheRollback`.
