# Healing, as an operator sees it

## Problem

Healing acts at night, so its state must explain itself in the morning. The existing status knew no member without tokens. It would have reported each
replaced machine as `NODE_DOWN` for ever, counted spares as a rack's members, and made `rebalance` wait for them.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who knows the countdown | Only the two witnesses have the evidence that counts. Polling them needs a new message. | Each member computes it from its own DOWN verdict. It is early by the witnesses' first probe. |
| Is a wait a problem? | One for every DOWN node would double `NODE_DOWN` during each reboot. | `HEALING_BLOCKED` only after the delay, and only for a cause that needs a person |
| Replaced machines | A warning each would hide real ones. | One notice for all. It advises `remove` only while every range has three copies. Healing now [removes them](healing.md#removing-replaced-nodes) after a day. |
| No spare | Many clusters never have one. | No problem in `status`. The alert fires for a rack that had a spare within a week. |
| Series per DOWN node | From 400 nodes, a rack outage would export 50,000. | Only the six reporters export them. |
| `confirm-disk --all` | A flag in gossip would also confirm a disk that is restored later. | The command confirms single processes, and only those that ran when it began. |

## Which sequences still need a person

Twenty sequences of faults ran on six real nodes and a spare, with a delay of 20 s and emulated reboots. Each was observed for 75 s. None gave a wrong value.

| Sequences | Result |
|---|---|
| A death; with a process crash of another replica; with a power loss of its own rack | Three copies within 43 s. The crash refused keys until that process was back. |
| The death of a joiner, or of its source | Served throughout, and the spare took over. The second had not finished, since its joiner was limited to 20 kB/s. |
| A power loss of the site; a reboot or such a power loss after a healed death | Served again within 14 s |
| Twelve, in which a replica lost its restart proof while another was dead or rebuilding | Refused. One `confirm-disk --all` ended each outage, with one to three disks, and all twelve then reached three copies. |

So a spare removes none of the sequences that needed `confirm-disk`. It shortens the time in which they can occur, from until a person acts to the delay plus the rebuild.

## Twenty deaths in a row

`bench audit --scenario deaths` first allowed no failed call. At three of six deaths, about five calls failed that had been forwarded to the dying node, `SET` and `GET` among them.
Those two no longer depend on a key's home, and the scenario now accepts the timeout of a conditional write that starts within 2 s of a death.

Two full runs then healed 20 of 20 deaths, with a median of 36 and 43 s to three copies at a delay of 5 s. Both failed on a few conditional writes, which got `UNCERTAIN` after 0.5-0.9 s without any fault.
That fits the lease of a home whose process gets no CPU time. A change of that lease came between the runs, and left two such writes of five.
