# A log larger than memory

## Problem

With 5 M keys and `--memory 2g`, keys that are written in turn had always just left the log, so every write passed through RocksDB.
0.4.0 peaked at 131,000 requests/s, at 70 µs each. Separately, the commit thread decoded every record into objects.

## Design

Memory holds a header of 60 bytes plus the key for every entry of the log (`HeaderLog`). Values get the remaining pages
(`ValueRing`). Merges, version queries, header scans and the change log never read the disk, and a checkpoint skips an overwritten
entry by a flag in its header. The file keeps its format, except that a lap's capacity may change (`LogSizer`).

Considered and not built:

- **Only the index in memory.** Every key comparison, SCAN and repair hash would read the disk.
- **A fixed large log.** Nodes whose keys fit would pay its disk space, its slow first lap and its start time.
- **A second log for evicted values.** It doubles the bytes written, and the disk's bandwidth is already the limit.
- **A stored copy of the headers**, so that a start need not read the log. A log of 5.6 GB opened in 3.7-3.9 s with values of 32 KiB, and
  one of 4 GB in 6.5 s with small ones on a busy host. So the cap of 8 GiB stays instead.

## Measurements

`StorageBenchmark` with 1,280 MiB on 4 vCPUs of a shared virtual machine. Its disk did 325-466 MB/s of synced writes and 70,000 random reads/s.

| Change or case | Result |
|---|---|
| Batches merged straight into the frame | 4-5 bytes allocated per write; the checkpoint thread is 2% of the profile |
| A second thread writes the frame while the first copies it to memory, three alternating runs | Peak from 591,000-616,000 to 643,000-651,000 writes/s. At 500,000/s, p99 from 7-14 ms to 4-5 ms, for 0.1-0.5 µs more CPU |
| Caching only the values of keys that were read here, with 5 M keys | 0.099 disk reads per write in the first round and 0.059 in the second, or 9% of the value reads. Caching all values was estimated at 16%, and not measured |

[measurements.md](measurements.md#measured-speed) has the cluster's figures.

## What failed

- **Dropping the oldest step once three quarters of it were overwritten.** In a cluster, keys still reached the tables, presumably because
  the generator's threads drift apart and skip keys under overload. One run with six generator threads, on another host with 2-7% steal time, peaked at 94,000
  requests/s, below 0.4.0's 131,000 there. The threshold is now 3% of live entries, but [the reads](#reads-from-the-log) were the likelier cause.
- **Growing for large values.** After an import of 12.5 GiB the log held 5 GB of them, and each hot write then waited for their compression:
  the peak was 31% of that without cold data. Not counting them as live was not enough (47-49% at a smaller scale), because they
  accumulated behind live small entries. Stopping the growth while they outweigh the other writes gave 69-82%, but the `log-growth` audit has 55% of its
  bytes in such values, so its logs never grew and could not shrink. Allowing them two thirds of the whole log let an import fill the largest log again (43%).
  Now the log grows unless they have two thirds of the recent writes, and they no longer make it drop a live head.
- **Sampling only the starts of pages** to decide whether the oldest entries are live. With few entries per step it saw only the head.

The longer log exposed an older bug in the model test. A load compared every logged key of its range with the tables, and so merged a
purged row back whose erasure was still only in the log. It now compares only the keys that it ingested.

Three faults made `keysThatAreOverwrittenInTurnNeverReachTheTables` fail in 8 of 40 runs on two busy CPUs. The disk counted as tight until its
first background measurement, and a checkpoint could start on a finding that the previous one had outdated; fixing those left 3 of 40. The
sample was a fraction of the headers' addresses, and could fall into the unused end of a page; it now follows log positions. Then 0 of 100 failed.

## Reads from the log

Three nodes of 4 cores with 5 M keys and 2g, on quiet 32-vCPU EPYC machines; one run each.

| Build | Closed loop of 4,096 | 300,000/s: median, p99 | 500,000/s |
|---|---|---|---|
| 8 read threads | 316,000/s | 12 and 22 ms; then overloaded | Overloaded |
| 32 read threads | 349,000/s | 9-11 and 17-18 ms | 3.4 and 15 ms |
| Also, the turn pacer sleeps after all tasks | 504,000/s | 1.8 and 5-8 ms | 2.3 and 7.8 ms |

Reading every key back reached 60,000, 100,000 and 143,000 keys/s. So with 8 threads the rate was bound by the latency of the disk, not by its
throughput, and it is lowest in the round after a load, when 15% of the reads miss. That fits the run of 94,000/s on a host with steal time, which we could not repeat there.

The pacer's sleep was an ordinary task of the event loop. Completions of disk reads arrived during each sleep, and their flush queued the next one, so a loop did
not read its sockets for many turns. The long round trips then kept the pacer on. We first blamed the disk and the scheduler; the clue was a median that fell as the rate rose.

A simulation of the value ring (5 M keys, Zipf 0.99, room for 1.1 M values) compared admission rules. The product measures 5-6% in the steady state.

| Admit a written value if | Misses in the first round | Second | Eighth |
|---|---|---|---|
| **It was read within four laps of the ring** | 12.5% | 8.1% | 5.7% |
| Within two laps | 12.6% | 8.6% | 7.3% |
| It was read twice, by counters that age over eight laps | 13.6% | 10.7% | 4.9% |
| Such counters, and any key of the node's slots while the ring has room | 12.7% | 5.7% | 4.0% |

No rule helps the first round, and the disk has six times the reads that the later ones need, so the simple one stays.

## The first lap

Three nodes of 2 cores with 8g on one 8-vCPU machine, closed loop with 60% writes. Later laps ran at 1.0-1.1 M requests/s.

| Change | First lap | Runs |
|---|---|---|
| None | 550,000-640,000/s | 2 |
| Writes of 32 KiB or more do not pad the file with zeros | 550,000-630,000/s, with a fifth fewer bytes written | 2 |
| Also, the file is written once beforehand | 560,000-660,000/s | 1 |
| **Instead, the memory is touched beforehand** | 800,000-975,000/s | 1 |
| Both | 830,000-980,000/s | 1 |

We had suspected the file. The first touch of a huge page takes 5-6 ms in these machines, so populating ahead of the writes took half a core.
A node that warms up now touches that memory at its start. The file still grows on demand: writing 3.6 GB at each first start would gain a few percent.

## Hot keys among cold traffic

Each step of 16 MB held a few cold values, so a node flushed tiny table files ten times a second. Their compactions took 11% of its CPU time.
The key count's scans took 7% on a node of two cores, because each seeks in every such file; they are now paced by their duration.
Blob files had their own compression level of 3; level 1 loads 32 KiB values at 12,000-13,400/s instead of 10,000.

| Steps among cold traffic, with twice the memory in cold data; two runs each | Closed loop | p99 at 400,000/s |
|---|---|---|
| 1/28 of the log | 776,000-784,000/s | 12 and 190 ms |
| **A sixth, while at most 3% of its entries are live** | 797,000-866,000/s | 8 and 9 ms |

Without cold data those runs gave 740,000-1,020,000/s on a shared machine, so the gain is not certain. With five times the memory, the goal of 80% is missed:
a request costs 13.6 µs instead of 9.3, with the compression, compaction and copying of the cold values.
Not built: a write-ahead log for sparse checkpoints, which would be a new file format with its own torn writes.

## Open

A move or backup reads each uncached value of the log with one random access. A round of writes that exceeds the memory for headers
still falls to the speed of the tables.

## Further figures of 0.5.0

In the run of 10 minutes at 300,000 requests/s, a node had 2,151 MiB resident, and the three read the disk 10,000-19,000 times per second. With no limit on the page cache, 400,000/s and
500,000/s had a p99 of 7.1 and 7.8 ms, for 12 s each. Among cold data, a node had up to 1,328 MiB resident. With short expiries, the nodes wrote 6 to 12 M keys in the first minute, before any was due.
