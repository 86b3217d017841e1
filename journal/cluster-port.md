# A port for cluster clients

## Problem

A cluster client reloads its slot map only after `MOVED`, and a plain client fails on one. Neither says which kind it is. Until 0.6.0 a node decided that from
the keys of each connection: a run of local slots that chance would produce with odds of 2^-34. The odds assumed random keys. A plain client that repeats the keys of a failed
replica group has no such keys, and three fixes ([H45](bugs/bug-H45-retried-keys-look-like-a-cluster-client.md), [H55](bugs/bug-H55-retry-connection-unequal-racks.md),
[H64](bugs/bug-H64-retry-connection-at-a-main-coordinator.md)) left a case open. A cluster client with few keys was [never recognized](bugs/bug-H30-stranded-cluster-client.md).
Checksums of commands then had to find the [loops](bugs/bug-K33-redirect-loops.md) between nodes whose maps differ.

## Options

ioredis 6.2, node-redis 6.4, redis-py 8.1, Jedis 8.0 and Lettuce 7.9 ran against a mock server of three nodes.

| Option | Result |
|---|---|
| No redirects, but close idle connections | No library reloaded its map, so none would use a new node. |
| No redirects, but push `SMIGRATED` | node-redis and redis-py adopted the new node. Lettuce subscribed and ignored it. So it cannot be the only means. |
| Redirect only idle connections | A busy ioredis got 0-10 redirects in 40 changes of the map. |
| Redirect everything, as Redis does | All 20 Jedis pipelines failed without a periodic reload. |
| `CLIENT CAPA redirect`, as in Valkey | Not run: the sources of these libraries' handshakes lack it. |
| The map names a second port, and only that redirects (chosen) | All five sent every data command there, and none to the seed's port. |

The port is the client port + 3000. Maps name it from feature level 5, since a map of 0.6.0 cannot, and a client would reconnect whenever it reloaded from the other release.

## What replaced the rest

| Before | Now |
|---|---|
| Evidence from 64 past maps, and a second test for ioredis | The port |
| Checksums that recognize a command that has come back | Each connection's misrouted commands are served for 10 s. So the target of a redirect serves it, whatever its own map says. |
| A rate limit with backoff, and an exception for redis-py's pipelines | One redirect, and a second later all |
| A record per slot with two Bloom filters, counted in the client buffers | One bit per slot, one map and one time per connection: at most 2 KiB |
| `NOTREADY` for a command that cannot follow a redirect | It waits out the second, unless its client could be awaiting that reply first. |
| Closing the failing connections of redis-py | They are redirected like any other. |

The packages have 370 fewer lines, although push messages, the upgrade and the crash notices are new. The exemptions for Jedis, node-redis and ordered pipelines remain. They only suppress redirects.

A change of the node's own slots restarts the 10 s, so slots that flap start no redirect. A change anywhere in the map would be too frequent with 400 nodes.
A node whose map rests on its own observation of a peer starts none either, unless it sheds load or stops. Two such maps could differ for good.

A connection that sends commands on several slots is no longer redirected in a join. It was before, at reads only, which is why an `MGET` had to be allowed to overtake a redirected read.

## What failed

- **Following a target that the map no longer names.** The first form kept sending a slot's commands to the first target for a second, as 0.6.0 did. Such a redirect must not restart that second, or
  two nodes pass a command back and forth without end. So it was itself unprotected, and the seeded test found a later command overtaking it with three seeds of four. Those commands now wait too.
- **Waiting instead of every refusal.** Rejected by reasoning: a synchronous pipeline repeats its redirected commands only after its last reply, so the waiting command would still run first.
- **Changing all addresses at once.** In the first rolling upgrade from 0.6.0, Lettuce failed a call with `Connection closed`. It closes a connection whose address has left `CLUSTER NODES`.
  For a day after the upgrade, that reply therefore lists the client ports too. Listing them for good would double Lettuce's connections for its reloads.

## phpredis

Version 5.3.7 crashes when `MOVED` names an unknown node for a slot whose master has no replica. `CLUSTER SLOTS` now lists each node's client port as its replica, once per node.
The true holders would triple the reply, and some libraries would then take a master for a replica. A node that phpredis has learned from `MOVED` still has no replica, so a second join may crash it.
That is an inference: one run with three joins in turn had no crash and no error. A first redirect to the node's own client port should make it reload its map, but the node cannot tell phpredis from other libraries that send no name.

## Crashes without probes

Each `CLUSTER` command used to connect to all peers, up to 200 times per second and node, so that a client that had just lost a node got a map without it.
Without any probe, a node of another replica group would name the dead one until the DOWN verdict, about 4 s. Now only a node that loses a connection probes, and sends a datagram to all members if it is refused.
Each of those probes that one node once. The cost is up to 250 ms in which a reload can still return the dead node.

## Results

- `StockClientsIT` passes, now with phpredis. node-redis follows a join without a redirect, and a stop while it is idle.
- redis-py 8.1, with calls and pipelines from four threads, had no redirect and no error through a join and two restarts. It knew the new node 2.7 s after that was ready.
- Five libraries with the recommended settings had no error when the map changed to the cluster ports (`UpgradeIT`).

## Review of the rewritten tests

A model that had not written the change compared its tests with those of 0.6.0. No assertion that still applies had been weakened, and the dropped tests were those of the deleted mechanisms, with these exceptions, which are restored:
the exemptions of Jedis and node-redis by `CLIENT SETINFO`, a single large command of node-redis, a partly received command, the end of the exemption for ordered pipelines, and the other keys of a redirected `MGET`.
Of 18 edits that each broke one rule in `resp.slots`, `RedirectorTest` caught 8. It now catches all.

## Costs and limits

- Operators open one more port, and `--port` is at most 62535.
- A client without a periodic reload or a subscription uses a new node after 10 s instead of 1.5 s. One that misroutes less than a command per 3 s and connection never does, until a node stops.
- Such a client that was connected during the upgrade stays on the client ports until it reloads.
- Two nodes that both shed load or stop, and have not heard so from each other within 0.5 s, can still pass a command back and forth.
- A waiting command holds up its connection for up to 1 s. If the target dies during that wait and the library resends the earlier command to this node, that one runs second.
- [Libraries still reorder writes](bugs/bug-K2-K3-K10-client-reordering.md) when they switch nodes. In 40 changes of the mock's map with about 28,000 keys, and without the exemption for ordered pipelines,
  ioredis left 100-133 stale keys under Redis's rule and 72-96 under limited redirects. node-redis left 9-16 with push messages alone, so those honor the exemption too.

## The rules of 0.7.0

### Slot hints

`CLUSTER SLOTS`, `SHARDS` and `NODES` return the slot map. It assigns each hash slot to one of its replicas, in proportion to the
nodes' weights. The map is only a hint: another node serves the command too, at the cost of one more network hop.

A node gets fewer slots while it is not fit to serve them. It logs those changes, and exports its share as `tessaline_slot_share`.

| Node | Its slots |
|---|---|
| DOWN, stopping, or refusing connections | None |
| Restarted | None until it has caught up. Under load it then takes its share over 7 s. |
| Joining or leaving | Those that it holds. A new replica group takes a slot once two of its members hold it. |
| Over twice as slow as both other replicas for 2 s | Fewer, step by step, until it keeps up. It tries for more after 8 to 128 s. |
| Cut off from the other racks, or timing out on a link that is congested or loses large packets | None after 3 s. It fails `/ready`, and redirects its cluster clients. |
| Holding ranges outside its replica group, in a cluster of over about 12 nodes | None of those ranges |

Nodes are compared with each other, so overload of the whole cluster moves no slot. If all replicas of a slot are unfit, all serve.

The map names each node's **cluster port**, which is its client port + 3000. A cluster client can start from either port. `CLUSTER SLOTS` also lists each node's client port once, as its replica.

### Redirects

Only the cluster port sends `MOVED`, so a plain client on the client port never gets it. `CLIENT NO-REDIRECT ON` disables it for a connection to the cluster port too.
A redirect only serves to make a client reload its map, and a redirected command has not run.

| The node | It sends `MOVED` |
|---|---|
| Has lost slots, as in a join | Once a connection has sent it other nodes' slots for 10 s, with no gap of 3 s and no further change of its slots. A periodic reload comes first. |
| Reduces its share, or is cut off | After 0.5 s |
| Stops | At once |

It first redirects one command, and a second later every misrouted one. The target is never a node that it suspects of having failed.
A RESP3 connection that has sent `CLIENT MAINT_NOTIFICATIONS ON` gets the push message `SMIGRATED` instead, 3 s after the node has lost slots, and in the other two cases at the same time as above. It reaches an idle client too, but names no IPv6 address.

These connections are served instead, because a redirect could fail or reorder their commands:

| Connection | Is redirected only |
|---|---|
| Pipelines dependent commands, such as a `SET` and a `GET` of one key | By a node without slots, or if the client is choosing nodes at random. It gets push messages only from a node without slots. |
| Has sent a command on several slots in the last 10 s | By a stopping node, after 5 s if it pipelines, or by a node that has given up its share and has failed a command of the connection since |
| Has a watch | Never, and it gets no push message. [Its `WATCH` is](bugs/bug-redirect-drops-a-watch.md). |
| Awaits each command of a `MULTI` block | Outside the block |
| Names no known library, and has sent a block or a command of the same slot in the same input | [In its next input](bugs/bug-redirect-splits-a-pipeline.md) |
| Jedis, whose pipelines throw on `MOVED` | Outside a pipeline, and after the 10 s unless the node has given up its share. A pipeline with one command for the node looks like a plain call. |
| node-redis, whose `execAsPipeline` throws on `MOVED` | Outside such a pipeline, unless the node has given up its share. One whose first command has 16 KiB or more looks like a plain call. |

Later commands of a redirected slot follow it to the same node. A library may still send a new command there before it has read those redirects, as ioredis does.
A command cannot follow if the slot has moved again, if its target may have failed, or if the command has several slots. It then waits until a second has passed since the client's first command after the redirect, in which the client repeats the earlier one.
It gets `NOTREADY` instead if the target has left the map within a second, if it was sent before the redirect, or in a pipeline of Jedis, redis-py or go-redis, which would await its reply first.

**A command on several slots** is never redirected. Redis Cluster refuses all such commands; a library that allows them, such as ioredis, sends them to the node of their first key.
In cluster mode it therefore has no order with other unanswered commands on its keys, which can go to other nodes.
