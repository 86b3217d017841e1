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

**A third machine reproduced the stalls, and only with long laps.** Three nodes of 4 cores with 2 M keys ran at 650,000 requests/s for 86 s. Beside them, a plain writer made a synced write of 16 KiB every 2 ms.
The nodes had no warm-up, so each run began with a backlog, which lasted up to 40 s and sets the p99 of a whole run.

| Laps, in turns | Median, ms | p99, s | In the second run: the plain writer's mean | The cluster's p99 after 40 s |
|---|---|---|---|---|
| Long | 41, 3.6, 263 | 4.9, 2.2, 4.7 | 0.5 ms, but **4-12 ms in seconds 24-32, 52-68 and 84-100** | 4-9 ms, but **1.0-2.4 s in seconds 52-68**, and 17-33 ms in 84-100 |
| Short | Cut off, 2.5, 5.2 | Cut off, 0.9, 2.1 | 0.3-0.6 ms throughout | 3-8 ms throughout |

Only that pair has timelines, because our script failed on runs in which the generator had dropped requests. We had prepared to revert short laps, and this pair kept them.

## Options

| Option | Result |
|---|---|
| Compress frames with LZ4 | 57-62% of the size, for 1.1-1.4 µs per entry of 600 bytes |
| With Zstandard, level -3 | 54-58%, for 1.1-1.7 µs |
| With Zstandard, level 1 | 31-34%, for 1.6-2.2 µs in frames of 128 KiB, and 2.7-3.0 µs in frames of 8 KiB |
| **End a lap once it holds about 1.5 rounds of the writes** | 53-65% of the distinct blocks with 2 M keys, and 32% with 1 M. No CPU time, and no new format. |
| Extents that are reused last in, first out | It needs a map of the extents on disk, and new rules for torn writes. [A skip](#growing-at-any-moment) does with one bit. Not built. |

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

## Growing at any moment

At first, a lap could grow only while the head was in it. If the hot keys changed while the head was in the previous lap, the rest of that lap went through the tables. In two of five such changes, writes
then had a p99 of 355 ms and over 1 s, against 14 and 34 ms with the long log. We had accepted that, but it was a regression.

Now the tail **skips** the previous lap before it reaches a live head, and the present lap continues behind that one's end. One bit of a frame's header says so, which needs data format 6.
The skipped positions count as used until the head has passed them. So a position is still its lap's origin plus its offset, and the rules for space and torn writes are unchanged. The search for frames after a damaged one
had to include the rest of the file. A lap is short only if the next could skip it within 8 GiB.

`StorageBenchmark` with 5,120 MiB ran `write:1000000:300000:SECONDS write:100000000:150000:12`, in turns on a busy machine.

| The keys change after | p99 without the skip, ms | Tables, MB | p99 with it | Tables, MB |
|---|---|---|---|---|
| 10 s | 218 | 13 | 6 | 0 |
| 12 s | 7 | 0 | 11 | 0 |
| 14 s | Over 1,000 | 159 | 7 | 0 |

The former keys are never overwritten, so the log then grows to its limit, and they reach the tables there, as in 0.6.0. Long laps could skip too. That would waste up to half of their limit, and was not tried.

## Deleting files stalls the disk too

When each of those six runs deleted its directory, the plain writer's longest write took 45-250 ms, and its mean reached up to 36 ms, for 2-10 s. The file system discards freed blocks at once.
That is the likely cause of a write-only p99 of 150-670 ms [with four clusters on one disk](promise-storage.md#cost), if the clusters of one release always finished first. We did not confirm that order.
A checkpoint's small files are no such problem: deleting one takes 0.3-0.5 ms.

## Tests

`ShortLapTest` checks the size of the file, the reach of the change log, stray and random keys, a round that grows, and new hot keys at four moments of a lap. `RingLogTest` tears and damages frames
around skips, and `StorageModelTest` runs short laps among restarts and torn writes.
