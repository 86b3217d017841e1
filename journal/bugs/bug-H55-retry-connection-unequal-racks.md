# H55: with unequal racks, a plain connection that repeated failed keys still got `MOVED` for good

The [cluster port](../cluster-port.md) removed the recognition of clients by their keys, and this bug with it.

**Found by** a model tester of the request fixes, on four nodes.

**Cause.** Both parts of the fix of [H45](bug-H45-retried-keys-look-like-a-cluster-client.md) looked at all nodes that share any slot with this one. That is one replica group only if the groups are disjoint.
The tester showed the first part. The regression test also found the second, which needs more keys.

**Fix.** A map is no evidence if this node is the last with slots in any of its groups. Keys that avoid some nodes count only if they omit a coordinator of a group that they touch.
A holder with under a fifth of the group's slots is ignored, since a plain client's keys can miss it by chance.

**Cost.** H45's cost now applies to every node that was the last of a group. A new ioredis connection is not recognized by its loss of a node that coordinates so few slots.

**Tests.** `RedirectPolicyTest.neverRedirectsRepeatedKeysWithUnequalRacks`, which fails without either part; `redirectsAClientThatHasLostANodeWithUnequalRacks` guards the opposite case.
