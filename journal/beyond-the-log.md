# Hot keys beyond the log

## Problem

With 5 M keys and `--memory 2g`, three nodes of 4 cores had a p99 of 63 ms at 60,000 requests/s and saturated at 127,000/s.
At half that scale (2 cores, `--memory 1g`, 2.5 M keys), a saturated node spent 0.58 cores on background reads and 0.39 on
compactions, against 0.60 in its data loops. Keys that are written in turn have always just left the log when their
version is needed.

All experiments ran on 8-vCPU virtual machines of differing and varying speed, so only figures within a row compare. A
fresh page was dear there: clearing it was half of the compaction thread's profile.
[measurements.md](measurements.md#measured-speed) has the results at full scale.

## Each change

`StorageBenchmark` with 640 MiB, `load:2500000` and then `fleet:2500000:30000:25`, three alternating runs. "Without" removes
one change from the new engine. CPU is per write with its reads.

| Change | Without | With |
|---|---|---|
| All of them, against the released engine | 103-108 µs, 1.13 background reads | 55-59 µs, 0.19 |
| Version cache | 86-95 µs, 1.09 | 37-48 µs, 0.19 |
| Value cache | 51-66 µs, 0.50 | 37-48 µs, 0.19 |
| Filters of 14 bits per key, not 10 | 49-53 µs | 37-48 µs |
| Compaction at 32 level-0 files, not 4, with a base level in proportion | 61-72 µs, 11.7-12.2 GB written | 55-59 µs, 6.1-6.3 GB |
| Checkpoints in token order: a third unpaced `load` | 138,000-141,000/s | 157,000-168,000/s |
| A group stops scanning the queue when full: overwrites of 1 M logged keys, `-DwritesInFlight=180000` | 124,000-136,000/s | 309,000-358,000/s |

The last row is the likely cause of the replica that stayed behind at saturation: with a long queue, the commit thread
could barely do the 130,000 writes/s of the headline rate. We had suspected that the data loops starved it.

In the half-scale cluster the closed-loop peak rose from 35,000-40,000 to 66,000-75,000 requests/s (three alternating
runs; the JVM options changed too). The caches got an eighth of `--memory` from the heap. A ZGC heap of 256 MiB, as with
`--memory 1g`, then had allocation stalls at saturation.

### Cold values were read on two nodes

A coordinator whose local read missed memory asked its peer for the value as well. Worse, one slow local read made it
avoid its own replica, for up to 3.2 s, though only that replica's cache holds the values of its keys. One run on each of
three machines, at 55,000 requests/s:

| Variant | Cores in background reads | Worst p99 of six phases, ms |
|---|---|---|
| Before | 0.34, 0.31, 0.33 | 485, 129, 429 |
| Ask the peer after the local reply | 0.33, 0.31, 0.33 | 687, 122, 435 |
| And never avoid the local replica for a slow read | 0.25, 0.22, 0.25 | 98, 36, 152 |

The first change gained nothing alone, presumably because the local replica was seldom asked. The second was not
measured alone.

## No clear gain

- **Pacing compactions** (`TableWritePacer`). It cut their CPU in the busiest 10 s from 0.40-0.55 cores to 0.27-0.29, but
  the cluster's p99 was better on one machine and worse on two. At 120,000 writes/s the engine's p99 was 21, 15 and 32 ms
  with it, and 29, 211 and 16 without. It stays to bound what a compaction takes from a shared disk.
- **Reusing index tables** by clearing expired cells: 157,000-168,000 writes/s against 161,000-187,000 without. It was meant
  to shorten G1's pauses, which we did not measure; nodes have since moved to ZGC.
- **Values of 1 MiB**: 799-1,015 requests/s against 883-996 for the release. Three logs on one disk are near its limit:
  `dd` wrote 1.1 GB/s there.
- **Opening became slower**, 4.2-5.2 s against 3.0-3.9. The log is now read in populated pieces of 2 MiB, because reads of
  16 MiB held up the syncs of other processes on the disk. Prefetching frames, for openings and checkpoints, and comparing
  keys without allocation were not timed alone.

## Tried and dropped

| Attempt | Result |
|---|---|
| Lower priority for checkpoints, flushes and compactions, switched within one run, eight phases each | Median p99 at normal priority, nice 10 and `SCHED_IDLE`: 18, 21 and 14 ms with spare CPU; 547, 235 and 718 ms on a saturated machine. `SCHED_IDLE` is unsafe there. Nice 10 is worth another try, but RocksDB's Java API cannot set it. |
| Cold reads on the event loop | p99 146-295 ms against 159-369 on a saturated machine, one run. Not enough to let a loop wait for the disk. |
| Checkpoints of 1/12 of the log, with fewer level-0 files | 41 µs against 44 in one run, with a fifth more background reads. |
| Blocks of 4 KiB | 55-59 µs against 48-59 with 8 KiB. |
| A base level four times larger | 159,000 writes/s in two runs, against 157,000-168,000. |
| Always writing the log through the page cache, to remove the fallback from direct I/O | Equal at 130,000 writes/s; at the peak 237,000, 239,000 and 382,000 against 328,000-375,000. It would also cache the log twice. Always using direct I/O would refuse directories that open today, so the fallback stays. |

Not built:

- **Checkpoints as ingested table files.** Java's `SstFileWriter` drops its output from the page cache, so reads of recent
  records would go to the disk.
- **A log that is larger on disk than in memory.** It would remove these compactions, but only move the limit.
- **Large values that bypass the log.** That needs a second durable path, and the caches now soften the evictions.
- **The index outside the heap**, for huge pages. Its readers take no lock, so replaced tables need deferred reclamation.

## Over 60 seconds

Phases of 15 s hid a limit: at 183,000/s for 60 s the cluster fell behind, with a median of 5.7 ms and a p99 of 1.7 s. That run has
no profile. At 130,000/s on a busy host, one node's data loops took 1.4 cores, cold reads 0.6, flushes and compactions 0.3-0.6,
commits 0.3 and checkpoints 0.15. The compactions' share grew toward the end of the run.

A later profile found the cause: the kernel's first touch of new page cache pages took 0.76 cores per node, and the compactions' own
work a small part of that. The likely reason is that this machine's host takes back the pages of deleted files. So the result follows the host:

| Code, at 160,000/s for 60 s | Steal time in the run | p99, ms |
|---|---|---|
| 0.2.0 | 0.6 s | 11.2 and 20.4 |
| 0.2.0 | 7.8 s | 48 |
| 0.3.0 with the [dropped pacing](overload.md#tried-and-dropped), compactions at nice 12 | 0.6 s | 11.8 |
| 0.3.0 with that pacing | 31 s; 42 s | 1,176 and 2,296; fell behind |
| 0.3.0 | 2.5 s | 14.7, and 9.4 at 130,000/s |

Deleting a file also blocked synced writes on this file system, which discards at once: 12-16 ms for 64 MiB, 50-70 ms for 512 MiB.
RocksDB's file manager now deletes 4 MiB at a time. The runs above are too noisy to show its gain.
