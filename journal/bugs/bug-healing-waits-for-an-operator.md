# Healing waited for an operator although two racks held every write

**Found by** random schedules of the simulator, which 0.7.0 listed as known issues, and by two model testers, on healing and on the operator's tools, who found the last two cases.

| How it showed | Cause | Fix |
|---|---|---|
| A witness or a claimant died just before it accepted the entry of a takeover. The range stayed at one voter for good. | The new owner votes only once that node has accepted or departed. Healing needed the new owner's vote to consent, and an exclusion is no departure. | An owner that has merged both witnesses consents as if it voted. After the exclusion, `WitnessRemover` removes the dead node if both other racks hold the whole ring in that way. |
| Two deaths in a cluster of under 100 suspended healing for good. | Two DOWN nodes counted as the outage of a rack. | A suspension by exactly the same two nodes ends after twelve delays. Isolation and a third DOWN node still suspend, and two deaths in one group get no consent. |
| Spares that waited for ranges of a dead node held the concurrency limit, so that node was never healed. | Every rebuild counted. | A rebuild in the dead node's rack does not count if the token map shows that it waits for that node, or after twelve delays. |
| A move into a vacancy of one rack kept a dead node of another from being healed. | Witnesses were found by the token map, which does not show the former ranges of a NORMAL node that has changed its tokens. | If no target objects but some ranges lack a voter, the other members of that rack are asked too. A receiver also probes the dead node before it votes, so its delay does not begin anew. |
| A spare died in the 3 s between taking the tokens of a dead node and excluding it. A second spare stayed idle. | The first counted as a second DOWN node, although it had no data. | A successor does not count while its predecessor remains. |

**Why the removal loses nothing.** Every acknowledged write is on two racks, so on one of the two that remain. A voting, unfenced owner has all writes of its rack, and so does a proved claimant that has written its entry.

**Rejected.**

- Removing a dead witness after a timeout. If the claimant has not merged it yet, it may hold the only copy of a write. Its return ends the outage, whereas after its removal `recover` loses that write. That case still needs the node or an operator.
- Treating a dead OUT witness as departed. It can return with the claim alone, which would permit a withdrawal after the claimant has voted.
- Asking only about the dead node's ranges. An OUT member has no tokens that would name them.
- Letting each reply name the owners in its descriptor. That needs a new format, and a second poll all the same.

**What the seeds found.** A claimant that reboots in that state has no proof, so it cannot consent. It now asks for `confirm-disk`. And the waiting claimant held a concurrency limit of 1, so a rebuild that shares ranges with the dead node no longer counts; the witnesses refuse while it still transfers.

**Cost.** The automatic removal needs feature level 6, and waits while any range of the two other racks lacks its copy. A rack of two nodes that is down for over an hour is now replaced if it has spares.

**Tests.** `SpareReplacementTest` and `HealingRestraintTest` have each case, and the two that must move nothing. The simulated operator no longer removes dead witnesses and claimants.
