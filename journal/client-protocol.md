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
