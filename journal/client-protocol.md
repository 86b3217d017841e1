# Client protocol

## Problem

The store needs client libraries in every language that a fleet team uses, and a way for a client to reach a replica of
its key directly, which saves a third of the messages of a read.

## Options

| Option | For | Against |
|---|---|---|
| A protocol of our own, or gRPC | exact semantics | every library, and every benchmark tool, would be ours to write |
| CQL | token-aware drivers exist | a query language, schema tables and paging for two verbs |
| RESP with Redis Cluster's discovery (chosen) | stock libraries, redis-cli and redis-benchmark | clients expect commands that need consensus, and their map has only 16,384 slots |

Only RESP was built. We wrote the request parser instead of using `netty-codec-redis`: that codec accepts nested arrays
and aggregates a whole command before we could refuse it, and we wanted to refuse an oversized value at its length
prefix and keep the connection.

## MULTI

The first plan was to answer `MULTI` with an error. But libraries pipeline a whole block, so its commands would then run
one by one; and if the server instead refused everything until `EXEC`, a library that gives up at the first error would
return a poisoned connection to its pool. `MULTI` therefore succeeds, each command in the block fails, and `EXEC` gives
`EXECABORT`, which is a sequence that Redis itself can produce.

## Slot hints

One greedy pass scores each replica of a slot by the share of the slot that it holds, less the slots that it already
has. Measured on the token maps of `SlotMapTest`:

| Nodes | Keys whose hint is a replica | Slots per node | Runs in the map |
|---|---|---|---|
| 3 | 100.0% | 5,459-5,465 | 863 |
| 7 | 100.0% | 2,324-2,350 | 969 |
| 30 | 99.9% | 535-554 | 3,202 |
| 99 | 98.6% | 158-170 | 9,810 |
| 399 | 71.4% | 39-44 | 16,261 |
| 999 | 33.5% | 15-17 | 16,380 |

The first token allocator gave 74% at 399 nodes and 44% at 999. The present one balances data better by splitting long
segments, which leaves each slot with more owners ([token-allocation.md](token-allocation.md)).

A map took 5-26 ms to compute, so that runs on the control loop, and only on demand or after the cluster has settled.

## Telling cluster clients about a new node

Most cluster libraries reload their map only after `MOVED`, and a plain client fails on `MOVED`.

| Way to tell them apart | Why not |
|---|---|
| The connection has sent `CLUSTER SLOTS` | Several libraries load the map on a separate connection, and a person in redis-cli sends it too. |
| The same address and library name have sent it | One process often has both kinds of client. |
| Close connections instead of redirecting | That fails the requests of plain clients. |
| The connection's keys all fall in this node's slots (chosen) | It needs a few dozen different keys per connection. |

Counting distinct slots as evidence would have been wrong: `SCAN` returns keys in slot order, so a plain client that
reads what it scans sends long runs of one node's slots. Evidence is counted in blocks of 64 slots instead.
`RedirectPolicyTest` covers that case, hot keys, numbered keys and 2 M random keys.

## Overload: slow down or refuse

The error codes, limits and redirects of this page were later replaced; see [client-limits.md](client-limits.md).

A bulk loader on one connection and an overloaded open-loop client look the same to the server. Refusing would break
`redis-cli --pipe`, so a single connection is slowed down at 1,024 unanswered keys, and `TRYAGAIN` starts when the
connections of a data loop together exceed 8,192. Refused commands keep their position in the connection's window, which
bounds the CPU time spent on refusals. Stopping to read as soon as a client's socket is full would deadlock libraries
that send a whole pipeline before they read, so up to 64 MiB of replies wait on the heap first.

## Slot hints after a crash

A cluster client reloads its slot map as soon as a connection fails. The killed node was then still UP, so the client got
the same map, and its backoff often outlasted the verdict. Measured with one writer per library against `demo`, and
`kill -9` of one node, on a busy machine:

| Slot map omits | Jedis 8.0: longest time without a write | redis-py 4.3: longest call |
|---|---|---|
| DOWN nodes | 4.3, 9.5, 10.0 s; one error in two of three runs | 3.1 s and one error, twice |
| Also peers whose data connection just broke | 0.3, 0.3, 1.0, 1.4, 1.7, 1.8 s; one error in two of six runs | 1.1 to 1.2 s and no error, four times |

In a third of the runs of both versions redis-py never recovered, because of the defect that docs/clients.md describes.
Probing a peer after a disconnect was rejected without a trial, because it adds traffic at 1,000 nodes. A broken connection
is not evidence for the failure detector, and a node sends no MOVED while its map omits an UP member. A machine that dies
silently still takes the 4 s connection timeout or the verdict.

### Probing after all

Later, one of five peers still named a node 50 ms after its death, and Lettuce, which asks every node, went 9.0 s without a
write. We did not prove the cause, but a peer without an open data connection cannot notice. The argument about traffic was
weak: at 1,000 nodes one `CLUSTER SLOTS` reply is already about a thousand packets. A node now connects to each peer when a
client asks for the map, at most 200 times a second. In four more kills all 20 maps omitted the node, and Lettuce took at most
0.6 s. node-redis takes 5 s before and after, which is its own constant.

## The deadline of a pipeline

Without a quorum, each window of a pipeline got a fresh timeout. Counting every deadline from arrival would have failed
healthy pipelines that are merely long, such as a thousand reads of 8 MiB. So a wait counts only once a command ahead of it
has timed out. The connection also reads 1 MiB ahead, because the arrival of bytes in the socket buffer cannot be dated.
Time until the last error, with two of three nodes killed and a timeout of 1.8 s, one run each:

| Pipeline | Before | After |
|---|---|---|
| 64 `GET` | 2.45 s | 1.66 s |
| 1,000 `GET` | 3.66 s | 1.67 s |
| 20,000 `GET` | 26.51 s | 1.71 s |
| 5,000 `SET` | 6.03 s | 1.23 s |
| 5,000 `SETNEWER` | 9.07 s | 1.83 s |

The first version still took 2.41 s for 100 `MGET`: the next command starts at the first failed key, but the timeout was
recorded only at the last.

## Many large values

Each data loop had a window of 8 MiB, but the transport's budget for large frames is per node. Eight loops sending to two
peers each overflowed it, and the dropped frames were resent until the deadline. A queued large frame also filled its
connection's queue, so small messages were dropped too. 48 clients wrote 8 MiB values for 5 s to three 2g nodes, beside two
clients with small values. These are single runs on a busy machine, so the counts of errors mean more than the rates.

| Version | Large writes: served, `TRYAGAIN`, `UNCERTAIN` | Small writes: served, failed | Drops at one node in this and three other phases |
|---|---|---|---|
| Before | 367, 25, 6 | 15, 3 | 276 |
| Admission by bytes per node, and waiting for buffers | 205, 0, 0 | 87, 0 | 74 |
| Also separate windows and queue limits for small requests | 313, 0, 0 | 113, 0 | 16 |

The price is waiting: the slowest write took 6.6 s, because connections poll for buffers in no order. Large reads can still
get `TRYAGAIN`, since their size is unknown until the value has been read: 8 of 187 with 96 mixed clients on one 2g node, where
5 of 236 small commands got it too, and 166 of 171 with seven clients per 256m node.

We did not let a receiver pause its connection when its own budget is full. One frozen sender holds its share for 4 s, and
would then block the small messages of every other peer.

## SCAN, export and import

Three 2g nodes on 14 shared vCPUs with tmpfs, values of about 500 bytes, one run each:

| Operation | Small | Large |
|---|---|---|
| `SETNEWER`; `SET` | 0.41 ms; 0.65 ms on one connection | 169,000/s; 137,000/s pipelined through one node |
| `import` | 1.2 s for 3 keys | 500,000 keys in 15.8 s on cold nodes, then 500,000 reports in 6.1 s |
| `export` | 1.1 s for 3 keys | 1,000,000 keys in 6.4 s |
| `SCAN COUNT 1000` | 0.02 s for 3 keys | 1,000,000 keys in 6.0 s |
| `SCAN` without `COUNT` | 0.05 s | 67,000 keys in 6.0 s |

The last row was the worst gap, and binary values in `export` the next. Old and new alternately:

| Change | Before | After |
|---|---|---|
| Default `COUNT` 250 instead of 10; 100,000 keys | 16.40, 9.15, 8.79 s | 0.88, 0.86, 0.66 s |
| Stop at the first invalid UTF-8 byte, and write Base64 unescaped; 40 values of 8 MiB | 11.0, 6.8, 7.7 s | 8.4, 4.8, 5.2 s |

## go-redis with its defaults

go-redis 9.18 was run with its defaults only, as the metadata store client of SeaweedFS 4.18. It leaves a failed node only at its periodic reload.
The longest request to SeaweedFS took 4.8-8.4 s after `kill -9`, with one error in three runs, and 9-18 s after `SIGSTOP`. It got no wrong answer.

## The recommended settings, measured

A machine that loses power closes no connection. The other nodes drop it from their slot maps within about 4 s, but a cluster client with default settings waits for it for up to minutes.
These settings shorten that wait. The figures are from `SIGSTOP` of one of four local nodes, with one sequential caller per library, in three runs (two of redis-py 8.1, one of 4.3).

| Library | Settings | Longest call | Errors |
|---|---|---|---|
| Jedis 8.0 | `topologyRefreshPeriod` of 5 s | 6.3-6.4 s | 0 |
| Jedis 8.0, pipelines | The same | 4.0 s | 2-3, in the first 8.0 s |
| Lettuce 7.9 | `timeout` of 2.5 s, `connectTimeout` of 1 s, `enablePeriodicRefresh` every 5 s | 2.5 s | 2-4, in the first 8.3 s |
| redis-py 8.1 | `socket_timeout=2.5, socket_connect_timeout=1` | 5.0-5.1 s; 13.6 s with version 4.3 | 0 |
| ioredis 6.2 | `slotsRefreshInterval: 5000, redisOptions: { socketTimeout: 2500, connectTimeout: 1000 }` | 3.6-5.2 s | 0 |
| node-redis 6.4 | `topologyRefreshOnReconnectionAttemptStrategy: 500, defaults: { pingInterval: 1000, socket: { socketTimeout: 2500, connectTimeout: 1000, reconnectStrategy: 200 } }` | 3.1-3.5 s | 2, in the first 6.2 s |
| go-redis 9 | `ClusterStateReloadInterval` of 1 s, `ReadTimeout` of 2.5 s, `DialTimeout` of 1 s | Not measured | |

go-redis drops a failed node only at its periodic reload. With its defaults, requests [took up to 18 s](client-protocol.md#go-redis-with-its-defaults).
