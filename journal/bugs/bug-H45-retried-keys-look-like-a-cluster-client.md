# H45: a new plain connection that repeated failed keys got `MOVED` for good

The [cluster port](../cluster-port.md) removed the recognition of clients by their keys, and this fix with it.

**Found by** a model tester of clients and requests. After an outage of one replica group, a plain client repeated the failed reports on another connection.

**Cause.** Those keys depend on placement, and the fix of [H32](bug-H16-H27-wrong-redirects.md) protected only the connection on which they had failed. They passed both tests for a cluster client.

| Test that they passed | Fix |
|---|---|
| The keys avoid some nodes, as those of an ioredis client that has lost a node do. | The library must be ioredis or unnamed. Its keys must include this node's and omit those of another replica of the same slots, whereas failed keys cover whole groups. |
| At the group's last live node, they are all local in the map of the outage. | A map in which no other replica of this node's slots has any is no evidence. |

**Cost.** A cluster client that loaded its map during such an outage, and connects afterwards, is not redirected from the surviving node until it reloads. Neither is a new connection of ioredis that has lost both of the node's partners.

**Test.** `RedirectPolicyTest.neverRedirectsANewConnectionThatRepeatsTheKeysOfOneReplicaGroup`.
