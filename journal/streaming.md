# Streaming

## Problem

Joins, leaves and replacements should move 300 MB/s per node in an idle cluster, and 100 MB/s under load with a client p99
of at most 15 ms. **We miss both at 10 GB per node.** The figures are in [docs/repair.md](../docs/repair.md).

## Design

The receiver pulls rows, and the source keeps no state. Resuming, back-pressure and several chunks in flight then need no
further protocol, and a chunk merges by version like any write, so live stores can overtake it.

We did not build file streaming. A range is a small part of each table, its newest records are in the
log, and the receiver must merge by version; [storage-engine.md](storage-engine.md) says why the engine does not ingest
tables.

## What we measured

The first version, on the first storage engine, moved 23 to 38 MB/s (600 MB per node, on a machine with a load average
of 77). The log engine gave 65 to 107 MB/s under similar conditions. The profile of the control loop was flat: encoding,
decoding and socket copies. Reusing one large frame buffer and sizing a batch once were not measured alone.

We guessed that the cost per row was the limit. On a quiet machine, 512-byte rows and 16 KB values moved at the same rate to
within 3%, so the limit is bytes. Each is written to the log, again by a checkpoint and again by compactions, and all four
nodes shared one disk. The 16 KB run also suffered from needless rewriting of large values, which storage has since fixed, so
this conclusion is tentative.

## Yielding to clients

**By latency.** While chunks flow, a node times an empty write through its data loops every 20 ms. Over 8 ms, it cuts its rate
by 15%; otherwise it adds 0.5% of the limit. We compared that, with a lower bound of a tenth of the limit, against no yielding.
One run each, as MB/s and client p99 in ms:

| Cluster | Variant | Join | Leave | Replacement |
|---|---|---|---|---|
| 4 cores per node, 100,000 requests/s, 1.3 GB | no yielding | 201, 17 | 274, 10 | 307, 397 |
| The same, but the host withheld 11 times as much CPU time | yielding | 86, 26 | 88, 19 | 196, 429 |
| 2 cores per node, 20,000 requests/s, 1.2 GB, busy disk | no yielding, with the pause below | 64, 43 | 70, 35 | 83, 144 |
| The same | yielding | 55, 42 | 48, 39 | 55, 56 |
| The same | yielding, with the pause below | 48, 61 | 44, 228 | 53, 65 |

The controller sat near its lower bound and showed no gain in latency: it also reacts to delays that streaming did not cause,
such as a new JVM's compilation. We raised the bound to a quarter, 150 MB/s, so that it cannot by itself push a move below the
goal. That setting has not been measured on a cluster. We did not find the cause of the 0.4 s stall in both replacements; the
phase includes killing the node, deleting its files on the shared disk, and its first requests with cold code.

**By checkpoint backlog.** At 10 GB per node, clients stalled for seconds. Streaming fills the log faster than checkpoints free
it, and then every write waits for one. Latency shows this too late, so a receiver now pauses when half of the log's reserve is
used. On the engine alone (2.5 GB of rows in 1 MB chunks, 5,000 single writes/s, a scratch program, three alternating runs), the
p99 of the single writes in ms was:

| Medium | Without the pause | With it |
|---|---|---|
| tmpfs | 227, 218, 80 | 37, 191, 32 |
| A disk shared with other work | 192, 169, 50 | 160, 145, 59 |

It cost no throughput, but it removes only one of the sources of stalls.

## Next

Let a receiver write sorted chunks straight to tables. That would skip the log, whose space holds the hot keys and the change
log, and write each byte once.
