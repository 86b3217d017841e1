# K21, K35, K36, K37 and K48: refusals and limits that stay

**Found by** the developers, who had stated each in the manual or the journal. None loses a write or gives a wrong answer. Each has a test that is expected to fail, in `OpenRefusalScenarioTest` unless another is named.

| Row | What happens | Why it stays |
|---|---|---|
| K21 | A node that has rebooted, or stopped for over 30 s, waits for a replica that is down or being rebuilt, or for `confirm-disk`. | Its state equals that of a restored snapshot beside a witness that missed the later writes. Trusting a lapsed proof served 200 of 200 stale values ([restart-proof.md](../restart-proof.md)). |
| K35 | With both nodes of a handoff down, as when their rack is, the range refuses writes. A receiver that dies beside a dead rack does so for 5 s. | Two of four are no majority of the replicas with the pending one, which the first promise demands. The other racks cannot abort the handoff, since the source may have granted the range already. |
| K36 | Two racks that have lost their metadata need `recover`. One such node serves no repair until its takeover. | The metadata alone says whether a copy is complete, and which tombstones it has seen. `recover` then loses nothing, and the other two replicas repair each other meanwhile. |
| K37 | With UDP blocked, no node joins, leaves or finishes a restart. | Discovery and gossip over TCP would be a second transport for every datagram, with a connection to each member. It was not tried. `UDP_BLOCKED` names the cause. |
| K48 | After one of four nodes leaves, another holds up to 14% over its share (`ReplicaGroupTest`). Measured for racks of 3 to 12, it is 20.2% after one of five, 11.3% after one of six, and otherwise under 9%. | The manual states those figures, and promises 10% only beside several vacancies. Filling every vacancy would double the streaming of each death ([replica-groups.md](../replica-groups.md)). |

**Fixed in K36.** If founders of two racks restarted during `init`, the command said to wipe every node. `recover --accept-data-loss` starts that cluster, which has no data yet, and `init` now says so.
`ClusterCreationTest.recoverStartsAClusterWhoseFoundersOfTwoRacksRestartedFirst` runs it.
