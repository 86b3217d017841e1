# Order and limits on the client port

## Problem

With default settings, 0.3.0 had these faults. `OverloadIT` reproduces each on three 256m nodes.

| Input | Result in 0.3.0 |
|---|---|
| 16 ioredis cluster clients pipeline five `SET`s per key | Five `OK`s, and an older value in 6,597 of 24,000 keys |
| 200 connections scan keys of 4,000 bytes | All three nodes ran out of heap |
| 100 connections pipeline `COMMAND` and `CONFIG GET` | Another client's `SET` got `NOQUORUM` |
| 60 connections read one value of 2 MiB | `TRYAGAIN`, after the value had been read |
| No free descriptor while a peer restarts | The node exited |

## Error codes

We had chosen `TRYAGAIN` and `CLUSTERDOWN` because libraries resend after them, which is harmless for a command that was not
applied. It is not harmless once a later command has been. The new codes are on no library's list.

Refusing all later commands of the key too would keep the old codes. It was not built: ioredis resends each command to a
random node, so even a wholly refused pipeline loses its order.

## Redirects

| Option | Why not |
|---|---|
| Redirect every command on a slot once one was redirected (0.3.0) | That state must end when the map changes, and a replay then undoes a served write. A client that updates the slot at the first `MOVED` also sends a new write past the replay of the second. |
| Redirect a read, and delay a write that follows it | A new write goes straight to the other node and overtakes the delayed one. |
| Redirect a read, and refuse a write that follows it | A sequential `GET` and `SET` looks the same until the client has reloaded its map. |
| Redirect only on an idle connection | A multiplexing client is never idle. |
| Serve the command, and replace the reply of a read or `SETNEWER` (chosen) | A client that only sends `SET` needs a refresh timer. |

The rejected options were reasoned through, not built. The reload itself is a second hazard: it reroutes all moved slots while
commands are unanswered on the former node. So a connection that pipelines dependent commands is not redirected. The first
version looked for those among running commands only, and missed a pair whenever a time slice ended between the two.

Two races remain, which a server cannot see. A write that is still on the network when `MOVED` is sent can be returned by the
replayed read, if it is the connection's first dependent command in 10 s. And a client that reloads its map for any other reason
reroutes commands by itself.

## One budget

`ReadWindow`, `LargeValueAdmission` and `FlowControl` each bounded the bytes of values, and only the first two could wait. The
coordinator now has no limits. Each operation brings its deadline and its share of `OperationBudget`, and asks for more if a
value turns out large. `BufferBudget` stays, for another resource: heap is held from parsing until the client has read the reply.

A plain first-come queue was rejected on paper. Replies arrive in bursts, so the first waiter would take all freed capacity.
Connections get even shares instead. The first rule still let 300 stuck pipelines fill the loop, because the early ones had taken
their shares when there were few: another client's `SET` and `GET` took 1.8 s. Leaving a quarter to idle connections made that 0.08 s.

Three nodes of one core and 2g, 200,000 keys, 10 s after 20 s of warm-up, alternately on a shared host whose load varied. The
new build also had other changes. The host was too noisy to claim a gain in rate.

| Closed loop | 0.3.0, requests/s | New |
|---|---|---|
| 1,024 requests | 54,000; 88,000; 101,000 | 94,000; 88,000; 148,000 |
| 50,000 requests on 36 connections | 104,000; 114,000; 113,000, with 32,000 to 83,000 refusals | 131,000; 123,000; 125,000 (run ten minutes later), with none |

## Large reads

Reads now reserve memory before their value is sent. That took three corrections, each found by a run:

- Reads of one key share a query, so only the first had reserved. The others now wait when they get the result.
- Later reads of a pipeline took the memory that the first needed, and could not free it before that one was answered.
- Applying that rule to small values too ran a wide `MGET` one key at a time: 15 s instead of 3 s.

A read whose size was not predicted is already running, so it can wait for only half of its timeout. Eight new connections that each
pipelined five reads of 8 MiB to a 256m node got 24 refusals, against 30 in 0.3.0. A longer wait would make the writes that are queued
behind such a read miss their deadlines. Replicas still read a whole value to learn that it is too large.

## Time on the loop

A limit on commands per read would not bound a turn, since the cost of commands and the number of connections both vary. So
`TurnScheduler` measures time. It resumes through a timer: Netty runs tasks that add further tasks before it polls again.
Glob matching was pattern length times key length, or 65 million steps for one bounded page, and is now bit-parallel.

Slowest `SET` and `GET` of another client, on one 256m node, one run each:

| Beside | 0.3.0 | New |
|---|---|---|
| 100 connections with 300 `COMMAND`s each | 1.96 s, `NOQUORUM` | 0.10 s |
| 9,000 connections with a partial command of 30 KB | The node exited | 0.23 s |
| 3,000 connections with 7,000 `COMMAND`s each, never read | not reached | 0.84 s |
| 100 connections with 30 `TESSALINE STATUS` each | not reached | 0.05 s |

The second row also ended the first new version. A closed connection was no longer counted, but its cancelled timer kept it reachable.

## Descriptors

Each port gets a fixed part of the limit. Counting open descriptors at every accept would follow the store's growth, but lists
`/proc/self/fd` each time. The exit came from Netty's placeholder for a socket that it could not create, whose `close` throws.
