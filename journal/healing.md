# Automatic healing

## Problem

Machines die weekly. A group then had two copies until a person took about eight steps, and a reboot of either survivor made its keys unavailable.
The goal is three copies again with nobody awake, with no master, and with no move for a fault that ends by itself.

## A spare, or spreading

Only the group's two survivors have the data, so spreading a vacancy can at most double the speed of its repair. With 24 nodes, each limited to
20 MB/s, `remove` restored 510 MB in:

| Layout | Sources | Seconds |
|---|---|---|
| Groups | 1 | 27.5 |
| Groups, reading from both survivors | 2 | 14.9 |
| Independent tokens | 16 | 10.7 |

Without that limit, groups with two sources took 4.1 s. A spare can clone files and moves each byte once, so it comes first. Spreading waits twelve times as long.

The default delay of 5 minutes is that of CockroachDB. Ceph waits 10 minutes, and not for a whole rack; Elasticsearch waits 1 minute, and has a master.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a spare? | A member without tokens. Gossip, failure detection, status and the feature level cover it, and a node that returns becomes one without a restart. | A blank process that polls its seeds. It needs a registry and a liveness check of its own. |
| How does the dead node lose its ranges? | The state OUT, in which it has no tokens | `remove`, as in `--replace`: the node exits when it returns, so it cannot restore the quorum after a second failure. A higher precedence of the spare's token sets: that covers neither independent tokens nor spreading. OUT with tokens, like LEAVING: every dead node would stay a pending range and a candidate of the routing. |
| Who writes OUT? | The spare, with an epoch in the high bits of the member version, which outranks the generation | A plain new version: a concurrent restart undoes it, and the old node then competes with the claim. A higher generation: the node would take its disk for stale. A list in the spare's own record: the token map would depend on references between records. |
| Where is consent given? | Once per node, for the exclusion, by the voting owners of all its ranges | Per claim: a spare that had become the target could wait for ever, and the range protocol would gain a message. |
| One step or two? | The spare announces the tokens 3 s before the exclusion, as a replacement does | Both at once: gossip spreads two records separately, and a node that sees only OUT plans to fill a vacancy. |
| Independent tokens | The spare gossips the old node's id and choices, so it has the same tokens | New tokens: the dead node's ranges would spread, and then move again. |

No rule of the quorums, of recording or of restarts has changed. The takeover has one new trigger and one new delay.

## What the tests found

- A node that was receiving a handoff from the dead one, and was no longer the target, waited for that owner for ever. For a removed owner it gives up, but OUT is no
  departure. It now looks for the new entry. One seed in about a thousand showed it.
- A rack whose only live node was JOINING never healed, because only NORMAL nodes could spread. Such a node also cannot estimate the size of the ranges from its
  own, so the witnesses do.
- On real processes, the second of two deaths was healed 13 s late: the witness's consent for the first rack was still valid. It now ends when the exclusion is known.
- The healing record made the largest possible gossip entry 28 bytes too long for a datagram, so a node now publishes 28 accusations at most instead of 32.
- A standby member used to join at once if its rack had no tokens, to cover concurrent removals. A node that restarts learns of its exclusion before gossip shows its
  successor, so it took new tokens, and half of the rack moved again. Real processes showed that in two of five runs, and the simulator, whose gossip is faster, never. The rule is gone:
  an empty rack needs an operator, as before. Every change of the token map by healing now has consent, or only releases tokens.
  The release had the same flaw for a spare on an old disk, and now waits for 10 s of contact.
- A spare with too small a disk fenced the old node and then never finished. It now compares its free space with the witnesses' estimate first.
- With a witness dead and the spare's bulk connection blocked, a returned owner began a handoff every 7 s. The spare needs that connection to accept one, and until it does, the owner's rack stores nothing, so most reads failed.
  An owner now waits a minute after an abort while another rack is DOWN. Preparing the receiver before it is named would remove the remaining 5 s, but changes the protocol.
- Wrong guess: that the witnesses' timers suffice. In a rack of one node and one spare, they see an outage of the rack as one death, and the spare would replace the node
  if it booted first. The spare needs the whole delay too.

About 5,500 `HEALING` seeds ran in all, the last 2,400 of them with about 2,000 exclusions, and 500 `HEALING_POLICY` seeds on the same code. None lost a write or gave a wrong answer.
One `HEALING` seed costs about 2.5 s of CPU.

## Removing replaced nodes

A replaced node stayed OUT for ever, and an upgrade and `recover` waited for it. With weekly deaths that is 52 members a year. A dead spare did the same.

| Option | Verdict |
|---|---|
| Let an upgrade and `recover` skip OUT members | Unsafe for `recover`: an OUT node may hold the only remaining copy until its successor votes. The list would still grow. |
| A reversible state, from which the node returns as a spare | Convenient after a long repair, but many rules rely on a departure being permanent. |
| `remove` after a day, if three voting replicas of every range consent | Chosen. It gives up only copies that the node would have deleted if it ran. |

The consent covers the whole ring, because the exclusion has erased the node's tokens. So one range with two replicas anywhere delays all removals.

One race remains, as for `remove`. If the initiator dies between saving the removal and gossiping it, and returns after the node has come back and replaced another, that node is removed with its ranges.
They then have two copies, as after any death. A node that returns on an old release after an upgrade should log `upgrade this node`, and exit as removed once upgraded; no later feature level exists to test that.

A random seed found that the first version removed a spare which booted three seconds after its rack's only node, at the end of a long outage. The delay now counts only while a member of that rack is UP.

## A spare that runs out of space

The estimate before a rebuild can be wrong, and the data can grow. Such a spare was UP, so nothing replaced it. Releasing its tokens would leave a vacancy, or an empty rack, which is why `cancel` is refused
for the last node of a rack. It now keeps them and sets a flag, which makes it a subject like a dead node: the consent, the limits and the check of free space all apply to its successor.
Two small spares would replace each other until the daily limit, so a process that has yielded does not try again. Only the simulator has run this.

A spare that receives a handoff from a returned node discards its partial copies when its disk fills, so it may never count as full for long enough. That node then keeps the ranges, with three copies.

## What still needs a person

A witness that dies for good before the new owner has merged it may hold the only copy of a write, so healing leaves it alone. [Later cases are healed](bugs/bug-healing-waits-for-an-operator.md).
Two other ways out were rejected:

- Write the entry only while both witnesses answer. That helps if the old owner returns. If it is dead too, which is likelier, `remove` no longer suffices and `recover` is needed.
- Consent beside a fenced rack. If the excluded node then returns, two live racks are fenced for a whole rebuild.

The likelier cases need `confirm-disk`; see below.

## Rejected: serving after a reboot beside a dead replica

That case needs `confirm-disk`. Two automatic ways out were tried in a randomized model of one range.

- **Merge the two survivors if the third has lost its disk.** This loses writes with one damaged rack. X hands off to X2, which only A records, and is then wiped.
  A is restored. A and B see X's blank disk, and resume without the writes on X2.
- **Exclude the absent replica in advance,** and mark the other two as complete. After several corrections, 13.5 million schedules passed. But it needs eight rules and a stronger
  assumption on damage. If a survivor then dies, the excluded replica's return no longer helps, so the exclusion must wait about as long as healing does.

Fast healing closes nearly the same window, and changes no safety argument.
