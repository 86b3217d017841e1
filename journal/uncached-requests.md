# Requests for keys that are only in the tables

## Problem

A group of 2-core nodes served 28,000 uniform reads or 20,000 overwrites of small values per second, on a disk that does three times that. Each request read the tables on two replicas.

## Roofline

A table read needs one block from the disk, its decompression, and two context switches. By the profiles, that is about 15 + 15 + 5 µs of CPU time. A request costs about 10 µs besides,
and a write 18 µs per replica for the log, the checkpoint and the compactions of a small store.

| Request | Table reads | Derived bound, µs | On 6 cores | 0.6.0 | Now |
|---|---|---|---|---|---|
| `GET` | 2 | 80 | 75,000/s | 37,600-54,200 | 46,800-65,100 |
| `SET`, with a query of the tables | 2 | 134 | 45,000/s | 13,300-17,100 | |
| `SET` | 0 | 64 | 94,000/s | | 58,400-65,700 |

So the cores limit both, and the disk does not. The measured rates are [below](#in-a-cluster). They flatter the reads: a third of the keys were in the log, and no read waited for a disk.

## A `SET` does not read the tables

Its query only serves to choose a version above the stored one, and that is nearly always the cluster time. So the query now carries a **bound**, the time of the coordinator's previous write.
A replica reports the key as absent if it is not in the log, all timestamps of the tables are below the bound, and the key can have no promise or report history. The commit thread already skipped the tables by that rule.

The coordinator repeats the query without a bound if its time has stepped back, or if the `SET` needs a proposal. So only a blind write above the bound ever rests on an omitted record.

| Option | Verdict |
|---|---|
| The replica answers with the tables' highest timestamp | One key with a future timestamp would pass it to every other key. The coordinator could not tell that from a key that is written often. |
| The replica compares with its own clock | The order of writes would depend on clocks. |
| **The coordinator sends a bound** | 8 bytes per query, and no reading of a clock. |

The shortcut is off while the tables hold any report or future timestamp. `SETNEWER` has no query, so that matters only where both commands are used. A filter like [that for promises](promise-storage.md) would narrow it.

The first test of the step back passed without the check. A step of over 0.5 s also ends the local replica's lease, which repeats the query. `OmittedRecordTest` now steps by 0.2 s.

## In a cluster

Two clusters of three 2-core nodes ran side by side on a 32-vCPU machine, one of 0.6.0, and swapped CPUs after two runs. They had `--memory 192m`, 1.4 M keys, and their files on tmpfs. A third cluster loaded 18 other CPUs.
Each phase started a new generator, and CPU time includes the nodes' compilers. No request failed, and the checker found no violation.

| Phase | 0.6.0, six runs | Without the bound | With it |
|---|---|---|---|
| Overwrites, thousand/s | 13.3-17.1 | 17.3, 17.4, 20.1 | **59.4, 65.7, 58.4** |
| CPU per overwrite, µs | 265-314 | 271, 266, 241 | 100, 88, 99 |
| Uniform reads, thousand/s | 37.6-54.2 | 46.6, 53.5, 54.0 | 46.8, 65.1, 57.5 |
| CPU per read, µs | 98-133 | 107, 99, 98 | 110, 79, 87 |
| CPU per request of `fleet` at 15,000/s, µs | 290-319 | 296, 289, 296 | 276, 243, 245 |

In every pair, the mixed workload cost less than on 0.6.0: 0-5% without the bound, and 8-24% with it. The reads ran the same code in the last two columns, so their difference is noise or the state of the tables.

## What did not help the reads

One node of one core had this profile, with a cold compiler taking another 17%.

| Part | Share |
|---|---|
| Decompressing a block | About 19% |
| Probing the filters, mostly of level 0 | 12% |
| The rest of RocksDB's lookup | 13% |
| Direct reads of values in the log | 10% |
| The data loop | 17% |

These are single runs of `StorageBenchmark` on one CPU of a busy machine, with `load:1000000` into 32 MiB and then `read`.

| Tables | CPU per read, µs | Per write | Tables, MB |
|---|---|---|---|
| **Zstandard, blocks of 8 KiB** | 46 | 28 | 206 |
| Blocks of 4 KiB | 38 | 33 | 216 |
| Blocks of 2 KiB, with a dictionary of 8 KiB per file | 64 | 49 | 224-293 |
| LZ4 | 24 | 32 | 322 |

LZ4 halves a read, but space sets the number of machines. Smaller blocks move the cost to the writes, and double the index. `HyperClockCache` gave 43-44 µs against 35-38 with the LRU cache.

An earlier change stays: the data loop's lookup in RocksDB's memory is skipped, but for one try in 16, while it fails more often than it succeeds. That took a read from 56, 61 and 61 µs to 54, 49 and 43.

## Not built

- **A compaction of level 0 when reads dominate.** It would save at most the probes, and each such compaction rewrites the level below.
- **A read of only one replica's tables.** The second replica reads a block only to confirm a version. If each of the two had applied the other's change log beyond that one's checkpoint, their tables would be known to agree
  on every key that neither log has. That would halve the cost of a `GET`. But it makes reads depend on the cursors of repair, through loads, clones and bad blocks.

## On a disk, and the number of malloc arenas

Nodes are limited to [two malloc arenas](transfers.md), which could make the threads that read tables wait for each other. So two clusters of three 4-core nodes ran side by side on one virtual disk, with `MALLOC_ARENA_MAX` of 2 and of 32,
which is the default for 4 cores. They had `--memory 1g` and 3 M keys, about five times their storage memory, and swapped CPUs after each run. Closed loops kept 1,024 requests in flight. No request failed, and the checker found no violation.

| Three runs | Two arenas | 32 |
|---|---|---|
| Uniform reads for 8 s, thousand/s | 111, 101, 88 | 99, 110, 87 |
| CPU per read, µs | 97, 105, 127 | 109, 97, 128 |
| Overwrites for 10 s, thousand/s | 69, 84, 79 | 69, 86, 79 |
| CPU per overwrite, µs | 116, 107, 98 | 111, 105, 95 |

The difference in the reads follows the CPUs, and not the setting. Overwrites cost 1-5% more with two arenas, at the same rate, so the limit stays. Nodes of more than 4 cores were not measured.

Reads took 10.6-11.1 of the 12 cores, so the CPUs limit them on a disk too. Overwrites took 7.7-9.0, and their phase is too short to include the compactions of a full store.
