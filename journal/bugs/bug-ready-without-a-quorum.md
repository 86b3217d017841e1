# `/ready` succeeded without any quorum

**Found by** two model testers, on healing and on clients.

| How it showed | Cause | Fix |
|---|---|---|
| A replaced node returned in the same process, and became a spare. When the data nodes of two racks died, the third stayed ready. | A peer's flag "votes" was only ever set, on the grounds that a process votes until it ends. | The flag is cleared while the member is SPARE. |
| Two of three nodes died. A proxy stayed ready, and each request waited for its timeout. | The proxy discarded the verdicts of a node that hears no peer, and regarded all members as UP. | While its source is isolated, the proxy polls all members in turn, and each that fails is DOWN until it answers. |
| A proxy was cut off from two racks, while the nodes heard each other. It stayed ready. The simulator showed this. | Readiness rested only on the verdicts of a node. | The proxy already asks each rack for the time every second. It is not ready after six rounds in a row with fewer than two answers. |

**Rejected.** Believing the isolated node. It may be the only one that is cut off, and a proxy that reaches two nodes has a quorum even if they do not reach each other.

**Cost.** None.

**Tests.** `SpareReplacementTest.nodeThatHasBecomeASpareIsNoVoterForReadiness`, `ProxyTest.isNotReadyWhileItReachesOnlyAnIsolatedNode` and `isNotReadyWhileItIsCutOffFromTwoRacks`.
