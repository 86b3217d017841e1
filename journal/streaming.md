# Streaming

## Problem

Joins, leaves and replacements should move 300 MB/s per node in an idle cluster, and 100 MB/s under load with a client p99
of at most 15 ms. The first design missed both at 10 GB per node. The present figures are in [docs/repair.md](../docs/repair.md).

## First design: rows through the log

The receiver pulls rows, and the source keeps no state. Resuming, back-pressure and several chunks in flight then need no
further protocol, and a chunk merges by version like any write, so live stores can overtake it.

With 10 GB per node it moved 144-255 MB/s idle. Under 100,000 requests/s it moved 52-76 MB/s, with a client p99 of 2.7-6.3 s.

### What we measured

The first version, on the first storage engine, moved 23 to 38 MB/s (600 MB per node, on a machine with a load average
of 77). The log engine gave 65 to 107 MB/s under similar conditions. The profile of the control loop was flat: encoding,
decoding and socket copies. Reusing one large frame buffer and sizing a batch once were not measured alone.

We guessed that the cost per row was the limit. On a quiet machine, 512-byte rows and 16 KB values moved at the same rate to
within 3%, so the limit is bytes. Each is written to the log, again by a checkpoint and again by compactions, and all four
nodes shared one disk. The 16 KB run also suffered from needless rewriting of large values, which storage has since fixed, so
this conclusion is tentative.

### Yielding to clients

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
goal. We did not find the cause of the 0.4 s stall in both replacements; the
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

## Second design: the receiver writes table files

The wire format is unchanged, so nodes of both designs stream to each other. We checked that by hand: with three nodes of the
first release under load, one was upgraded, a node of each version joined and left, and `inspect` then listed the same records on
all three replicas.

| Option | Outcome |
|---|---|
| Send the source's table files | Not built. A range is a small part of each file, and its newest records are in the log. |
| One file per chunk, which needs no state | Not built: 150,000 files per node, each with a sync of the manifest. |
| One file per range, up to 64 MiB | Chosen. |
| Opaque chunks instead of heap objects | Not built. In a profile of 512-byte rows, building, encoding and decoding batches took about 4% of all samples, and scans 25%. The young pauses of 20-110 ms, which we had blamed on those objects, stayed at up to 87 ms without the log path. The long ones were mostly system time, which points to the first touch of heap pages. |
| Mark a load in the log itself, to invalidate cursors | Not built. Every load would reset the buffered tail that serves all peers. A position per range in the metadata affects only that range. |

The hard part was not the files but four rules that assumed every record passes through the log. docs/repair.md lists the
protections, and `RecordLoaderTest` has a case for each rule of storage. The subtlest is that a checkpoint applied a range erasure
when it reached it, a lap later, which would have destroyed a range that had moved away and back. Fixing it needed data format 2.

### Each change

These runs put all nodes and the generator on one 8-vCPU virtual machine, with 2 to 4 GB per node, so a move lasts 5 to 10 s and
its start and end weigh heavily. Cells are MB/s for a join, a leave and a replacement, without client load. **Only the last row
is of alternating runs; the others are single runs**, and equal runs differed by up to 40%.

| Change | Values | Before | After |
|---|---|---|---|
| Table files (measured together with new table options) | 16 KB | 146, 203, 298 | 236, 286, 452 |
| The same | 512 B | 173, 152, 252 | 173, 138, 366 |
| Spread a transfer's ranges over the streams at once, and read large values with a second iterator (together) | 16 KB | 207, 214, 340 | 251, 239, 442 |
| Everything, against the first release, three runs each | 16 KB | 156-162, 168-201, 248-306 | 198-277, 193-280, 209-291 |

In the last row the new node also ran its JIT warm-up during the replacement, and `/ready`, which ends that measurement, waited for it.

Table files alone did little for small rows, because the source was the limit. The profile led to these changes, **none of which
was measured alone**:

- A scan read a full page from both the log and the tables, and dropped half. It now decodes only what it returns, into a reused buffer,
  on four threads instead of two.
- A quarter of the loading threads' time went to allocating page cache that RocksDB then discarded. The files use direct I/O.
- The comparisons that follow a move used as much scan time as the move, and ran during the next one. They now wait for
  transfers in either direction, and pause for clients.
- Every ownership step synced the metadata on the commit thread, ahead of client writes. It has its own thread.
- Each erased range cleared the cache of fingerprints, so a node that was handing ranges off looked up every write of its peers.
- The latency controller settles where 3 to 13% of its samples exceed its threshold (derived), so 8 ms left no room for a p99 of 15. It is 4 ms.

### What did not help

- **Chunks of 256 KiB** showed no gain in single runs (171, 162 and 250 MB/s with 16 KB values). Each chunk costs a seek in up to 32
  level-0 files.
- **Charging background comparisons eight times their bytes** slowed them, but the debt also blocked the shared throttle.
  Seed 811179 did not converge in 30 simulated minutes at 5,000 B/s. A fixed pause replaced it.
- **Pacing the files' writes more finely.** We expected them to delay the log's syncs. In a scratch program, direct writes of 1 MiB
  at 130 MB/s raised the time-weighted p99 of a synced write from 0.2 ms to only 0.9 ms, so we built no further pacing.

## Sharing the rate

At 5 KB/s, a few simulated moves missed their deadline with one record every 10 s. There were three causes:

| Cause | Change |
|---|---|
| Backups compared at transfer priority. | Background priority. That alone fixed the first seed, but later seeds failed alike. |
| Priorities shared tasks seven to one, and a comparison cost 9 s where a chunk cost 10 ms. | Share bytes too. Choosing the next task by bytes is not enough, because a transfer's queue is empty between its requests. So transfers do not wait for a background task's cost, but run at seven eighths of the rate until it is paid. |
| Background tasks held every slot of the receiver while they waited for a peer. | One transfer task may always run. |

The last two were tried only together, and fixed both of the later seeds.

## Still open

- After a move, each witness compares the new owner's whole copy once: about a minute for 10 GB of small rows when idle.
- A range that returns before its old rows are compacted away lands above them, and a compaction rewrites it.
- **Five joins and two leaves miss their p99 of 15 ms**: 664 ms, with no failed request, in one run at commit 3ff4e2c
  (`bench scenario churn --nodes 6 --cores-per-node 2 --memory 4g --keys 2000000 --rate 157000 --threads 6 --warm-up 15 --hold 8`).
  Seconds 3 to 11 had a p99 of 140 to 945 ms, and a joiner's warm-up takes longer than that. We infer that the leaves ran first and left
  two racks with one saturated node each. The later seconds still had 16 to 166 ms, which we did not profile.
- **A restart misses its p99.9 of 25 ms**: 65 ms in one run of `bench scenario kill-node` with six nodes of 4 cores at 315,000/s. The
  worst second came about 2 s after the process started, probably while it read its log from the shared disk. No later second had a p99
  over 20 ms.

## The rules of 0.5.0

A request names up to 64 ranges and the last key received. The reply carries the source's role and descriptor, which held from before the read until after it. A node receives
and serves at most eight chunks at a time, and pauses while its checkpoints are behind. Chunks shrink with the rate, to 32 KiB at least.

A new copy writes the chunks of each range to table files, which RocksDB ingests. Each byte is written once, off the event loops
and past the page cache, and [the log](../docs/storage.md) keeps its hot keys. These records still go through the log:

- those written in the last minute, so that hot keys stay in memory, up to half of the log's size per minute;
- those whose key the receiver already has, and ranges smaller than one chunk;
- all records for 10 s after a load has failed.

A joining node stores client writes to the same range meanwhile, and the result still equals a merge by version:

| Hazard | Protection |
|---|---|
| A file replaces a newer row of the tables | Only absent keys enter a file, and the load fails if a checkpoint reaches a write made since it began. |
| A late write of an older version hides a loaded record | After the ingestion, the receiver compares the range's logged keys with the tables, and logs the newer records. |
| An erasure of the range that is still in the log is applied again | The tables record the log position up to which they have applied erasures. |
| A peer with a cursor never sees the loaded records | Before the transfer counts as merged, the receiver persists its log position for the range. It refuses earlier cursors. |
| A loaded record outlives its purged tombstone | The purged round filters each chunk, and a transfer loads only ranges that the node does not own, in which it purges nothing. |
