# The cost of a commit and of a read

## Problem

At 11,250 requests/s per node, handing writes to the commit thread and back cost 16 of 119 µs per request. In a pipelined load, storage had 2.4 of 8.6 µs.

## Asynchronous writes from the loops

A C program committed 4 KiB about once per millisecond, with a synced direct write, and waited in `epoll`. These are three alternating runs of 2,000 commits, on a busy virtual machine with ext4 and no journal.
CPU time is that of the process, less the 30-48 µs of the same loop without a write.

| Path | CPU per commit, µs | Context switches |
|---|---|---|
| A second thread calls `fstat` and `pwrite`, as the log did | 194, 142, 161 | 5.0 |
| **Without the `fstat`** | 160, 122, 146 | 4.5 |
| With `lseek` in its place | 151, 121, 140 | 4.6 |
| The loop itself calls `pwrite`, and blocks | 78, 54, 97 | 2.5 |
| The loop submits with Linux AIO, and an `eventfd` wakes it | 49, 32, 64, without the kernel's worker that syncs | 1.0 |

**Asynchronous writes were not built.** They save at most 100 µs per commit. With a commit every 2 ms, as under light load, that is 4 µs per request, and less by the worker's time. An earlier prototype that blocked the loop
gained 5% in a whole node. The loops would have to take turns owning the log's tail and the index, hand back every merge that reads the disk or waits for a checkpoint, and poll a descriptor that Java's selector cannot.
Fewer commits gain more, and cost a few lines.

**The `fstat` was a surprise.** It detected a truncated log before each write. Since Linux 6.13, a file whose times were read gets a new one at its next write, and ext4 without a journal then syncs the inode as well. That is our reading of the
half context switch that it adds. Only a write that reaches the expected end of the file can hide a truncation from the check that runs every second, so only those still look.

## The profile at the peak

One node of one core ran a closed loop with `MGET`s, at 11.5 µs per request in the cluster. Storage's shares of its CPU time:

| Part | Share |
|---|---|
| The log's write and sync, in the kernel | 6.3% |
| Cache misses of the index and the headers, which the prefetch overlaps | 5.5% |
| Reading records for queries | 3.9% |
| Copying a frame to memory | 3.3% |
| Merging into the frame | 2.8% |
| Waking the loops | 1.9% |

Nothing else stands out. One item was avoidable: each read checked the age of the [lease on the volume](bugs/bug-W13-detached-volume.md) on two clocks. All queries of a batch have arrived before its first read, so one check now serves them.

| `StorageBenchmark`, CPU per read in µs, alternating on a busy machine | Before | After |
|---|---|---|
| 2,000 keys, G1 | 0.36, 0.36, 0.39, 0.42 | 0.32, 0.24, 0.29, 0.24 |
| 200,000 keys, G1 | 0.75, 0.84, 0.66, 0.76 | 0.61, 0.74, 0.83, 0.70 |
| 300,000 keys, ZGC | 0.84, 0.80, 0.76 | 0.90, 0.85, 0.94 |

So it saves about 0.1 µs where the keys are in the processor's cache, as popular ones are. With cache misses the runs show no gain, and the last row shows an unexplained loss.

Later, at 1,000,000 requests/s, the commit thread took 60% of its core, and the data loops were the limit. Its profile suggested three changes. Old and new ran side by side,
with `fleet:500000:300000:6` on a busy machine. **None gained anything, and all were dropped.**

| Change | CPU per write with its reads, µs: before | After |
|---|---|---|
| A cache line of its own for each tail that the loops' fields shared, and a table of the frame's keys that starts at 8 KiB instead of 128 | 4.3, 4.5, 4.7, 4.6 | 4.8, 4.7, 4.4, 4.7 |
| Those cache lines, and all lookups of a frame before all its copies | 4.6, 4.8 | 4.7, 4.8 |

The samples only moved to the next access of memory. That benchmark has one reader, so three loops may gain more from the cache lines. The merge could also pass the address that it has found to the indexer.
That second lookup is 7-9% of the commit thread, and about 1.5% of a request.

Requests that read the tables have [an entry of their own](uncached-requests.md).

## The first `SCAN` after a mass expiry

A scan must store a tombstone before it omits an expired key, so it reads that key as `GET` does. We suspected the limit of 32 such reads at once. In fact they shared 4 KiB of room, 128 bytes each, and every
larger value waited for its own turn, with two queries and a sync. Up to 256 reads now run together while their values fit in 1 MiB.

| 30,000 values of 500 bytes; three nodes on four busy CPUs, in turns | Before the expiry, s | The first scan after it, s |
|---|---|---|
| One at a time | 0.57, 0.18, 0.17 | 24, 30, 30 |
| Together | 0.51, 0.29, 0.32 | 1.2, 0.71, 0.68 |

Values above 512 KiB still take turns. They are loaded although only their version matters, since a read has no form without the value.

## Many `SCAN`s on saturated nodes

With 60 concurrent `SCAN`s of the largest `COUNT`, pages timed out, and again when they were repeated. The work grew with the backlog. A coordinator takes a scan that is unanswered for 150 ms as lost, and
sends it again. Each copy was read in full, in a queue without deadlines, by threads at nice 10.

A replica now ignores the repetition of a pending scan, and drops one that has waited for the request timeout. A page shrinks with its wait, to 64 records after a quarter of that timeout.

| Three cold nodes and nine busy loops on three CPUs; one run of 6 s | Pages | `NOQUORUM` | Keys | Median, s |
|---|---|---|---|---|
| Before | 128 | 76 | 256,000 | 2.0 |
| Now | 356 | 0 | 384,000 | 1.0 |

**Dividing one budget among the waiting scans failed.** On nodes that each shared a CPU with three busy loops, where the old code had no timeout, it listed 7-40% of the keys in the same time. Pages shrank at the first burst, and each still cost its round trips.
The last row also has a prefetch of the headers, whose cache misses were 40% of a scan's time in storage. We did not time it alone.
