# H11: a node behind a link with too small an MTU stayed ready

**Found by** a model tester of network faults. The node failed every request, but passed `/ready` and kept its slots.

**Cause.** The poll with which a node compares itself to its peers is a few bytes long, and crossed the link. Timeouts alone prove nothing about the node, since its
keys' other replicas may be dead.

**Fix.** After a failed round, and for as long as no peer answers, the poll and its reply carry 16 KiB. The node then counts as cut off, and stays so without any load
until large messages pass again. This is a message of feature level 4.

**Cost.** 64 KiB per second while a node's requests fail.

**Test.** `SlotReporterTest.nodeWhoseLinkLosesLargePacketsIsNotReadyUntilTheHeal`.
