# Stalls on a disk

## Problem

At 600,000 requests/s, three nodes with `--memory 8g` on one virtual disk had a p99 of 0.1-1.7 s for 8-18 s, about every 35-40 s. On tmpfs they did not. The logs wrote 390 MB/s, and a lap
of 3.8 GB took about 30 s. So the suspects were the end of a lap, the checkpoints and the device.

## The device

Three plain C writers each made one synced direct write per millisecond around a ring file, with no node running. These are single runs of 80-90 s on one quiet 32-vCPU EPYC virtual machine.

| Rings, in all | MB/s, in all | Mean write | Longest write |
|---|---|---|---|
| 10.8 GB, like the three logs | 390 | 0.2-0.7 ms, but **1-3.5 ms in seconds 30-38 and 68-76** | 35 ms |
| 4.2 GB | 390 | 0.2-0.5 ms | 2 ms |
| 4.2 GB | 150 | 0.2-0.5 ms | 3 ms |
| 0.8 GB | 390 | 0.2-0.4 ms | 2 ms |

The slow periods have the stalls' length and period without any product code. They depend on **how many distinct blocks are rewritten**, and not on the rate. A sync of 0.2 ms suggests that the host only caches the writes.
We infer that it throttles the guest near 10 GB of dirty pages, and writes them back after Linux's 30 s. We cannot see the host.

Hosts differ. The slow periods here were far milder than the stalls, and a second machine had none: there a writer beside the cluster kept a mean of 0.3-0.5 ms, with either log.
**So the stall of 1.7 s was not reproduced, and the change below is shown only to stay under the size at which the device slowed.**

## Options

| Option | Result |
|---|---|
| Compress frames with LZ4 | 57-62% of the size, for 1.1-1.4 µs per entry of 600 bytes |
| With Zstandard, level -3 | 54-58%, for 1.1-1.7 µs |
| With Zstandard, level 1 | 31-34%, for 1.6-2.2 µs in frames of 128 KiB, and 2.7-3.0 µs in frames of 8 KiB |
| **End a lap once it holds about 1.5 rounds of the writes** | 53-65% of the distinct blocks with 2 M keys, and 32% with 1 M. No CPU time, and no new format. |
| Extents that are reused last in, first out | It could also grow at any moment. It needs a new format, and new rules for torn writes. Not built. |

Compression was measured with the system's libraries on 100 MB of a node's log, three times each, and not built into the engine. Three replicas and one write in three make that the cost per request too: 13-25% of
a pipelined one, all before the sync. A value that memory lacks would also need its whole frame decompressed. It would pay where a disk's bandwidth is the limit; the fleet's nodes write 7 MB/s.

## Short laps

The log used to keep overwritten entries until it had filled the memory. Now, above a log of 1 GiB, it drops its oldest entries as soon as a sample finds at most 0.1% of them live, and the existing rule ends a lap that is a third empty.

- **The threshold is not the 3% at which a large log stops growing.** With random overwrites, that would send 3% of the writes to the tables although memory can hold them.
- **It is not zero either,** or one key that is never overwritten would keep every lap long.
- **The change log keeps its length.** It reads only headers in memory, which now outlive their entries in the file. After a restart it reaches back only one short lap.
  We first meant to serve an older cursor from the head, since only overwritten entries were dropped. But a catch-up ends at a position, and could then miss a write whose successor lies beyond that.

Three nodes of 4 cores took turns on the second machine, with 2 M keys at 700,000 requests/s for 75 s. No request failed, and the checker found no violation.

| | p99, ms | p99.9, ms | CPU per request, µs | Logs, GB |
|---|---|---|---|---|
| Before | 9.3, 7.6, 9.1 | 20, 14, 21 | 13.9, 13.6, 13.9 | 11.3 |
| Short laps, and [no second read of the header](promise-storage.md#cost) | 9.5, 6.8, 5.9 | 22, 29, 12 | 13.9, 13.1, 12.8 | 7.3, 6.0, 7.4 |

```sh
bin/tessaline bench fleet --keys 2000000 --threads 6 --mget-fraction 0.2 --rate 700000 --warm-up 8 --duration 75 --keep-cpus-awake
```

With 1 M keys in `StorageBenchmark`, the log took 1.2 GB instead of 3.7, and opening it after a kill 2.1-2.2 s instead of 4.0-5.2 (two alternating runs).

**The price.** A lap can grow only while the head is in it. If the round suddenly becomes much longer while the head is still in the previous lap, the rest of that lap goes through the tables.
The long log had that case too, but later and less often. We switched from 1 M keys to new ones at 150,000 writes/s, at five moments. Three runs kept a p99 of 8-19 ms. The other two
had 355 ms and over 1 s in the next 12 s. The long log had 14 and 34 ms in two runs. We accept that once per change of the keys, rather than a stall in every lap. Extents would remove it.

## Deleting files stalls the disk too

When each of those six runs deleted its directory, the plain writer's longest write took 45-250 ms, and its mean reached up to 36 ms, for 2-10 s. The file system discards freed blocks at once.
That is the likely cause of a write-only p99 of 150-670 ms [with four clusters on one disk](promise-storage.md#cost), if the clusters of one release always finished first. We did not confirm that order.
A checkpoint's small files are no such problem: deleting one takes 0.3-0.5 ms.

## Tests

`ShortLapTest` checks the size of the file, the reach of the change log, stray and random keys, and a round that grows. `StorageModelTest` runs short laps among restarts and torn writes.
