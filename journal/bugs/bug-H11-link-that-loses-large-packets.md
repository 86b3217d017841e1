# H11: a node behind a link with too small an MTU stayed ready

**Found by** a model tester of network faults. The node failed every request, but passed `/ready` and kept its slots.

**Cause.** The poll with which a node compares itself to its peers is a few bytes long, and crossed the link. Timeouts alone prove nothing about the node, since its
keys' other replicas may be dead.

**Fix.** After a failed round, and for as long as no peer answers, the poll and its reply carry 16 KiB. The node then counts as cut off, and stays so without any load
until large messages pass again. This is a message of feature level 4.

**Cost.** 64 KiB per second while a node's requests fail.

**Test.** `SlotReporterTest.nodeWhoseLinkLosesLargePacketsIsNotReadyUntilTheHeal`.

**On real links.** A model ran nodes in network namespaces with an MTU of 9000 and `gso_max_segs 1`, and clients with 1500. One node's bridge port fell to 1500 under pipelined writes; each row is one run.

| Release, nodes | That node in the next 40 s | After the heal |
|---|---|---|
| 0.5.0, three | Ready, with all its slots, and every request failed | |
| 0.6.0, three and six | Unready and without slots in every map from the third or fourth second, and for 25 s more without load | Ready and with slots at the first sample |

No request failed at the other nodes, and with 0.6.0 `check-stop` refused the stop of a replica in another rack.
