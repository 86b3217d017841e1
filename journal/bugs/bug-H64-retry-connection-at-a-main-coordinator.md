# H64: a plain connection that repeats one replica group's keys can get `MOVED` (open)

The [cluster port](../cluster-port.md) removed the recognition of clients by their keys, and this bug with it.

**Found by** a model tester of clients, after the fix of [H55](bug-H55-retry-connection-unequal-racks.md). 0.5.0 is worse.

**How it showed.** After an outage of two replicas, 5 of 10 new plain connections that repeated the failed keys got `MOVED`, at a node that coordinates 78% of its group's slots. In a unit test with 60 equal nodes, 188 of 20,000 connections with 20 such keys are redirected. The commands are not applied.

**Cause.** A local key counts as evidence by the node's share of all slots. The keys that fail together are those of one group, of which the node has a third or more.

**Why it stays.** The right value is the node's share of its group's slots, but cluster clients could then not be recognized. Only different slots are independent evidence. A node of 1,000 has 16, worth 25 bits where 34 are needed.
The tester's node would need 95 of the 256 blocks of slots for a first run, and 179 for a later one. An unrecognized client gets no redirect at a stop, and ioredis then reorders writes at every restart, which is worse and likelier than this refusal.
Using that value only after an outage fails in the same way for the clients of that node, since the retry can come at any later time. Nothing was built.

The manual of 0.5.0 gave 2^-34 without this exception, and that was untrue. No evidence other than the keys could make it true: a library gives the same name in both modes,
and a cluster client loads its map over another connection, often from another node.

A connection that has itself seen the failure, and has sent a foreign key, is never redirected. `CLIENT NO-REDIRECT ON` avoids the bug.

**Test.** `RedirectPolicyTest.neverRedirectsRepeatedKeysOfOneGroupInALargeCluster` is expected to fail.
