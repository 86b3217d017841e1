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

[storage.md](../docs/storage.md#measured-speed) has the cluster's figures.

## What failed

- **Dropping the oldest step once three quarters of it were overwritten.** In a cluster, keys still reached the tables, presumably because
  the generator's threads drift apart and skip keys under overload. One run with six generator threads, on another host with 2-7% steal time, peaked at 94,000
  requests/s, below 0.4.0's 131,000 there. It has no profile, and was not repeated on that host; slow random reads may also explain it. The threshold is now 3% of live entries.
- **Growing for large values.** After an import of 12.5 GiB the log held 5 GB of them, and each hot write then waited for their compression:
  the peak was 31% of that without cold data. Not counting them as live was not enough (47-49% at a smaller scale), because they
  accumulated behind live small entries. The log now also stops growing while they outweigh the other writes (69-82%).
- **Sampling only the starts of pages** to decide whether the oldest entries are live. With few entries per step it saw only the head.

The longer log exposed an older bug in the model test. A load compared every logged key of its range with the tables, and so merged a
purged row back whose erasure was still only in the log. It now compares only the keys that it ingested.

## Open

A move or backup reads each uncached value of the log with one random access. A round of writes that exceeds the memory for headers
still falls to the speed of the tables.
