# The storage engine

## Problem

Every vehicle overwrites its key about every 27 s, and each client operation costs about three replica reads and one
replica write. An LSM tree pays for every overwrite again in each compaction, although the value is dead by then, and
merging by version adds a read before each write. Data is far larger than memory, so memory alone is no answer.

All figures are from `StorageBenchmark` (command in docs/storage.md): 560-byte values, 4 pinned vCPUs of a 32-vCPU
machine that other work kept at a load of 30 to 100, with a shared disk. CPU is that of the whole process. Latencies on
that machine were mostly noise.

## Options

| 5 M keys, 4 GiB, three runs each | RocksDB alone | Log in memory, RocksDB behind it |
|---|---|---|
| First load, writes/s | 79,000-92,000 | 312,000-510,000 |
| Overwrites, writes/s | 35,000-39,000 | 400,000-532,000 |
| CPU per overwrite at that rate | 40-43 µs | 2.5-3.1 µs |
| CPU per overwrite at 30,000/s | 36-39 µs | 9.5-11.4 µs |
| Uniform reads/s, one at a time | 4,000-5,000 | 617,000-687,000 |

"RocksDB alone" is the first engine (commit dca098c, also in the baseline) with 256 MiB memtables and a 2 GiB block
cache, tuned for this comparison: no change log, filters outside the cache, a memtable filter. The two sets of runs were
consecutive, not alternating. Its read figure is a latency rather than a capacity: compactions had emptied the block
cache, and each miss woke two threads. At 30,000/s the log's cost is mostly the sync itself, shared by few writes.

The log won, and the first engine was removed. It has one remaining advantage: its change log held headers only, so a
small node reached back 4 M changes, where the log reaches back one lap.

Considered and not built:

- **A cache in front of RocksDB.** It removes the reads, but not the write-ahead log, memtable and compactions.
- **Segment files.** One file with modular positions needs no recycling, renaming or directory syncs, and lets memory and
  disk share offsets, so a frame is written straight from where readers find it.
- **An order-preserving hash index**, for scans. At 1,000 nodes a node may own a hundredth of a slot, and all its keys
  would crowd into a hundredth of that table. One unordered table per slot, sorted on demand, has no such case.
- **Ingesting streamed chunks as table files.** It would write each byte once rather than at least twice. But it breaks
  the rule that makes everything else simple, that the log decides any key it holds, and a receiver has just erased the
  range, which hides the tables until a checkpoint passes. The price is a miss: small rows are ingested at 400,000/s,
  about 240 MB/s, against a goal of 300. Large values reach 440 MB/s. It was built later: see [streaming.md](streaming.md).

## Each change

| Change | Before | After |
|---|---|---|
| Populate the log's first lap in the background, and overlap the cache misses of a group (measured together, two alternating runs): first load of 1 M keys | 244,000-373,000/s | 548,000-551,000/s |
| The same pair, at 150,000/s after the first lap, where only the second can matter | 3.8-3.9 µs | 3.2-3.3 µs |
| Log too small (1 GiB, 4 M keys): filters outside the block cache, compactions at normal priority, 8 KiB blocks | 53,000/s, 66 µs | 65,000/s, 49 µs |
| Log too small: skip the read when the version is above every version in the tables | 65,000/s, 49 µs | 168,000/s, 17 µs |
| Collect blob files only while a fifth of their bytes are garbage: load of 8 GB of 16 KB values, 2 GiB | 44.5 s, 24.3 GB written | 32.4 s, 15.6 GB written |
| Sort only the lowest tokens of a slot per page: scan of 500,000 keys under one tag | 122,000/s | 345,000/s (148,000/s at 2 M keys) |

## What did not help

- **Compactions at the lowest CPU priority**, meant to protect latency. In the one run with it, version reads took 71% of
  the CPU and compactions 14%; our reading is that level-0 files piled up and made each read dearer still.
- **Direct I/O for flushes and compactions.** Ingest CPU fell from 7.5 to 5.9 µs per row, but the rate fell from 390,000
  to 332,000/s and a following scan from 493,000 to 266,000/s.
- **Half-size memtables with 16 KiB blocks**, to overlap copying with flushing: 332,000/s against 390,000/s.
- **A side array of table lengths**, to save one of a lookup's three cache misses: 733,000-803,000 reads/s against
  677,000-784,000. The ranges overlap, so it was dropped.
- **Pacing** showed no gain here: 3.3-3.4 µs per write unpaced, 3.0-3.6 at 1 ms, 3.1-3.2 at 2 ms, probably because the
  busy disk paced the commits by itself. It stays at 1 ms to bound syncs and wake-ups on a fast, idle disk; that benefit
  is reasoned, not measured.

A wrong guess: the design assumed 0.3 µs per read and under 1 µs per write. Profiles on this virtual machine were
dominated by two things that the estimate had too low or left out: cache misses in the index, and the first touch of a
page, which was over a quarter of all CPU time.

## In a cluster

[beyond-the-log.md](beyond-the-log.md) follows up these first observations.

**Hot keys among cold data.** Three one-core nodes of 1 GiB with 500,000 hot keys peaked at 126,000 requests/s alone, and
at 184,000 among five times their memory of 128 KiB values (`bench fleet --cold-keys 38000 --cold-value-size 131072`).
Those are single runs on a busy machine, the second longer warmed up, and the page cache was not limited: they show no
penalty, and nothing more.

**Hot keys beyond the log** are the design's weak case. With 5 M keys and `--memory 2g` a request cost about 90 µs of CPU
at saturation, against 14 µs when they fit (docs/performance.md). Keys written in turn are the worst pattern for a
log that forgets its oldest entries: each has just left when its version is asked for. We did not profile it. The next
step would be to keep versions in memory after the values have left, so that a write's query needs no table read.

**An unexplained tail.** In two of three short rate searches at commit f1b80ce, p99 missed the limit far below the peak.
We suspected that the generator's threads drift apart, so that some keys outlive the log. Three full trials with the
storage metrics sampled did not reproduce it: the tables stayed empty, and at most 38 of about 50,000 commits a minute
took over 10 ms on the sampled node.

## Tests

`StorageModelTest` compares reads, three kinds of scan and the change log with a sorted map while a 0.9 MB log wraps,
across restarts, resizes and writes torn by sector. `KilledProcessTest` kills a writing process, and
`ConcurrentReadTest` reads without locks while the log wraps. `DiskFaultTest` and `DiskFaultIT` cover corruption and full
disks, `FailedSyncIT` syncs that fail with EIO, `ScrubberTest` damage that no request reads, and `RecordCacheTest` the caches.
The last three are newer than this longer run:

    ./mvnw -pl tessaline-server -am test -Dtest='dev.tessaline.server.storage.**.*Test' -Dsurefire.failIfNoSpecifiedTests=false \
      -Dtessaline.storage.seeds=150 -Dtessaline.storage.kills=60 -Dtessaline.storage.batches=4000 -Dtessaline.storage.readers=12

That run passed. Eight rules were then broken one at a time, and the default tests caught six: the flush before the head
advances, the search for later frames, the payload checksum, range erasures in checkpoints, the stored highest timestamp,
and the inherited side-row flag. They missed the reader's check that its entry is still retained, and the overwriting of
a failed frame. Each of those got a deterministic test, which catches it.

## The constants of 0.5.0

One commit thread applies all writes, in groups of one sync each. A write becomes visible, and is acknowledged, only
after that sync. After a group of 32 writes or more, the next starts no sooner than 1 ms after it began. Event loops
never wait for the disk, and queued reads and writes are dropped once their request has timed out. Flushes and compactions write at the
rate that the checkpoints require, and at least 64 MiB/s. If compactions fall behind, checkpoints and then writes slow down.

The log grows only while over 4 GiB of disk plus two compactions are free. The write queue holds 1/16 of storage's memory, and one write per 128 KiB of it. Bloom filters of all keys take up to 1/64 of that
memory, on the heap. The flags of a log entry are 1 for a tombstone, 2 for the erasure of a key, 4 for that of a token range, and 8 if the tables may hold side rows of the key. Those of a row are 1 for a tombstone and 2 for a large value.

The space of a range that moved away is compacted out of the tables once no further range has been erased for 10 s. Purged records go with
regular compactions, and blob files are rewritten once a fifth of their bytes are garbage.
The log keeps its size, unless most of its records were erased and it has been idle for 10 s; it is
then emptied and truncated.

## The rules of 0.7.0

### Sizing

**Memory** decides how many hot keys a node serves at full speed. For keys of 18 bytes with values of 560:

| What fits in memory | Hot keys per node with `--memory 2g` | With `8g` | Cost |
|---|---|---|---|
| All values | Up to 1.3 M | Up to 5.4 M | No disk reads and no compactions |
| All keys and versions | Up to 6 M | Up to 12 M | About 6% of skewed reads use the disk. So does each uncached value in a move or backup. |
| Neither | More | More | Every write is compacted, which limits a node to tens of thousands of writes per second. |

For other sizes: a record takes 40 bytes plus its key and value in the log, and at least 128. Its key and version take 60 bytes plus the key
in memory, where they may use half of the log's share. The index takes 21 to 34 bytes per key of the Java heap.

A conditional write, which includes `DEL`, logs two entries, and adds about 50 to at most 1,600 bytes to the header, in memory and on disk. Later blind writes of that key keep
17 of them, the promise, until the key is purged.

Storage divides its share of `--memory` as follows:

| Use | Share | With `--memory 2g` |
|---|---|---|
| Keys, versions and values of the log | 82%, at most 9.3 GiB | 1,045 MiB |
| RocksDB write buffer | 1/36, at most 64 MiB | 36 MiB |
| RocksDB block cache, with indexes and filters (1.5 bytes per key) | Half of the rest | 100 MiB |
| Caches of the tables' versions (32 bytes per key) and values | A quarter of the rest each | 50 MiB each |

**Disk space** must cover the three items below. With `--memory 2g`, that is about 120 GB for 150 GB of JSON that compresses to a third, as the benchmark's does.

- The log takes from 70% of storage's memory to six times that, and at most 8 GiB. With `--memory 2g` that is 0.9 to 5.3 GiB. With more memory, few hot keys keep it at 1 to 2 GiB, until they change.
- The tables take up to twice the compressed data.
- Compactions, the reserve and received ranges need 14 GB with `--memory 2g`, which scales with the write buffer. While the tables are below 4.4 GiB (8 GiB from `--memory 4g`),
  streamed ranges stay uncompressed until their first compaction, if eight times that much is free.

### Limits

- One thread compresses the values that leave the log, at about 100-400 MB/s. That bounds a bulk import per node, and slows other writes until the import has left the log.
  Writes also slow down if compactions fall behind.
- Deletes and writes that expire within 10 minutes are slowed while purging runs but is over 15 s behind. They get 80% of the purge rate,
  and at least 10,000/s per node. Other writes on the same connection or data loop wait behind them.
- The log grows, or stays large, while over 3% of its oldest bytes are small values that have not been overwritten, even if they never will be.
- A log that has outgrown the memory can grow only during part of each lap. If many more keys suddenly become hot, up to one former round passes through the tables, which can delay writes by a second.
- A `GET` outside the log and the caches reads the tables of two replicas, so it is limited by the cores. A `SET` does so only if its key may have a promise, or the tables hold any report or future timestamp.
- The log does not grow while disk space is low, or while values of 4 KiB or more make up two thirds of the written bytes.
- A large value is written to disk at least twice, unless it is overwritten before the log wraps. Small values that do not compress are written about 17 times if they are overwritten at random in the tables.
- Each data loop reads or writes about 8 MiB of values of 1 MiB or more at once, so values of the maximum size take turns.
- The version cache skips keys that have had a conditional write. Once such a key has left the log, each of its requests reads the tables, unless the value cache holds it.
- A `SETNEWER` of a key outside the log reads the tables if a filter cannot rule out a promise. That filter has 1/256 of storage's memory in the heap, which with `--memory 2g`
  suits about 5 M keys with promises in the tables. It is rebuilt after a start, and for each received range that has promises.
- The caches are empty after a start. The value cache skips records above about 1/64 of its size.
- The space of purged and overwritten records returns only with compactions.
- After a large change of `--memory`, the next start first empties the log into the tables. On a full disk the log keeps its size until a later start, unless its keys
  exceed the new memory. The start then exits, and needs free space or the former setting.
- The disk must write each 512-byte sector wholly or not at all, because a write to the log repeats the earlier bytes of its first block.

## The files of 0.7.0

Copy a data directory only while its node is stopped, or from a file system snapshot: a copy of changing files may be treated as corrupt. So may a directory whose parts were restored separately.

| Path | Content |
|---|---|
| `FORMAT` | `tessaline-data 6`, or the earlier release's number until an upgrade is complete. A node reads earlier formats without rewriting them, and refuses unknown ones. |
| `LOCK` | Locked while a node or `tessaline inspect` uses the directory |
| `LEASE` | The id of this opening, and a block that is written every second to show that the volume is attached |
| `MARKER` | The durable positions, which tell a log that lost writes from a torn one. Renewed every 10 s. |
| `metadata/` | RocksDB: identity, members, range descriptors and repair cursors |
| `records/ring.log` | The log, written with `O_DIRECT \| O_DSYNC` where the file system supports it |
| `records/EPOCHS` | The ids of the last openings, which bind the records to `metadata/`, and from feature level 5 the cluster's id. A running node writes it again if it is deleted. |
| `records/tables/` | RocksDB: records that have left the log |
| `SYNCED`, in both RocksDB directories | `v1`, the name of the MANIFEST, and the size up to which it is durable |
| `records/tables/INGESTING*` | Second links to the tables that are being added, with which the next opening recovers from a failed sync |
| `records/loading/` | Table files of ranges that are arriving or being exported; emptied at a start |
| `records/clone/` | Files of a store clone that is arriving; deleted once the node holds a range |
| `records/snapshot/` | The snapshot that another node is cloning; deleted at a start |
| `records/tables/REPLACEMENT/` | A complete clone, which the next opening puts in place of the tables if a crash has interrupted that |
| `RESERVE` | Space for use on a full disk. `records/` has one too if it is a volume of its own. |
| `records/LOST_RANGES` | The tokens of a bad block, until the node has given up its role for them |
| `damaged/` | The last corrupt files, and the report `DAMAGE`. Delete it when you no longer need it. The node deletes `damaged/records` if its disk fills. If `records/` is a mount point or a symbolic link, its files go to `records/damaged/`. |

The Javadoc of `FrameHeader` and `LogEntry` has the byte layout of the log, and that of `RowCodec` the layout of the tables. Rows are ordered by token and key, in four column families:

| Column family | Rows |
|---|---|
| `default` | Every record, with only the length of its value if that has 4 KiB or more |
| `large-values` | Those large records, in blob files. From data format 6, each value is compressed before RocksDB gets it. |
| `purge-candidates` | Expiring records, tombstones that can be purged, and records with an open promise, without values |
| `checkpoint` | The log positions up to which the tables are complete and range erasures are applied, the highest timestamp, whether any key has held a report, and the erased ranges that await a compaction. Also an empty row for each record with a promise. |
