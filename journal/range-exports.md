# Moving a range as files

## Problem

A [stream](streaming.md) moved 17-80 MB/s in joins and leaves under load, for 14-18 s of CPU per GB, most of it in Zstandard and RocksDB. The targets were 400 MB/s and 2 s per GB. A [clone](transfers.md) does not
fit: the receiver has tables of its own and takes stores meanwhile, and at 400 nodes it gets only an eightieth of each source, about 600 MB of files.

## Invariants

1. For each key that it does not omit, an export holds a state that the key had during the export, which may be none.
2. No other state of a key is ever visible at the receiver, not even after a crash or to an open snapshot. A recovery merges partial copies, so a purged value must not appear even briefly.
3. The receiver stores only what a stream could have stored, and the result equals a merge by version with its concurrent stores.

The ownership protocol, the cursors and the gaps did not change. An export is one more kind of step of a transfer, and any part of a range can fall back to a stream.

## What the source sends

| Option | Verdict |
|---|---|
| Cut files at slots, compact level 0, and send every level | The first design, whose prototype ingested 1,160-1,390 MB/s from files that were cut beforehand. The compaction rewrites up to 2 GB on each of 80 sources, for a range of 1.9 GB of data. Small clusters would get 16,384 files per level, and existing files are not cut. Not built. |
| Send only the last level, and compare afterwards | The prototype revived 9,020 deleted rows, and a comparison decodes every row twice. |
| Clone the store before a replacement, and catch up in the handoffs | Purging goes on while the copy has no role, so it would be outdated. It does nothing for joins. Not built. |
| **Link the whole files of the last level, and rewrite the rest as an overlay** | Chosen. It works on existing files, and in any cluster. The rest is the upper levels, the log and the files at both ends. Files now end at 32 MiB, so those two are about 5% of a range at 400 nodes (derived). |

The overlay needs the deletions of the upper levels, which no iterator of RocksJava shows. `SstFileReader::NewTableIterator` does, and the library exports it, so `RocksFunctions` calls it by its C++ name. A parser
of tables in Java would have depended on more of RocksDB's internals. Range tombstones stay invisible, so the tokens of any file that has one are rewritten from a snapshot instead, unless this process wrote all of them for other ranges.

## How the receiver adds it

Ingesting the base files and then the overlay would break invariant 2 between the two calls.

| Option | Verdict |
|---|---|
| A durable marker that erases the range after a crash | Every reader and every failed flush would need a rule for it. Not built. |
| Log the deletions first | Replaced rows would still be visible, beside the large values of their successors. Not built. |
| **One ingestion of both, with their own sequence numbers** | Chosen. Base files have 0 throughout. `SstFileWriter` writes only 0 too, so the overlay goes through the memtable of a scratch database. |

That needs `allow_db_generated_files`, from RocksDB's C API, and has four consequences:

- RocksDB refuses such files over any row or tombstone. The receiver checks first, and streams instead.
- A snapshot with a lower sequence number than the overlay would see the base files alone. The receiver first raises its own number with empty deletions, and waits for older snapshots.
- Open snapshots see the new records, so large values are ingested first, and in the same way.
- A failed sync of the MANIFEST now loses several files, so `SpareLinks` finds by trial which link is which.

Keys that the receiver has logged are compared with their new rows in the same task of the checkpoint thread, so no checkpoint can come between. The source omits its keys of the last minute, which the receiver
fetches. That keeps them in memory, and spares most of those comparisons.

## Large values

Blob files mix all tokens, and cannot be ingested. From data format 6, a large value is compressed before RocksDB gets it, with the Zstandard in RocksDB's library, so an export copies it as it is. RocksDB still
tries to compress each blob, which spares a change of options during an upgrade. Older values are compressed by their first export. A table of hand-made blocks around the blobs' frames would have needed no new
format, but a writer of RocksDB's format.

## The source's cleanup

The compaction of a range that has left took 4.4 s of CPU for 1.1 GB, more than its export. An erasure now deletes the files within its range at once. That can uncover older rows, so it happens only while the
tombstone is in the memtable, the erasure is still in the log, and no snapshot is open but those of exports of other ranges.

## The first results

[A later section](#the-first-run-in-full) has the only run on a quiet machine, of the commit "Describe range exports". It waited 20-35 s between moves instead of for the comparisons. Its stream of the same data did not finish in
the time left, so the only baseline is 0.6.0 on other data: 134-205 MB/s idle, and 17-80 loaded. **No change was measured by itself,** and neither were small clusters nor replacements.

| Target | Result |
|---|---|
| 400 MB/s under load | Missed: 135-320. Only an idle leave of small values exceeded it, with 670 MB/s. The limit of a 10 Gbit/s link is about 3,300. |
| 2 s of CPU per GB | Missed: 7.1-19 when idle, with the compilers, streamed parts and compactions that ran meanwhile |
| p99 within 10 ms, no failed request | No failure. p99 was 7.4, 8.8, 10.7 and 25 ms. |
| Within `--memory`, and 1.2 times the space | Reached: 982 of 1,024 MiB, and 1.08 in joins |

We infer three causes from the totals, without a profile. The first two have a change, **whose effect is not measured**:

- The source of a join of small values took 14.5 s per GB, and that of a leave 3.2. One file of level 0 holds the tombstones of an erasure, so it spans the large ranges between the small ones that have already left,
  whose rows were then all rewritten. `RangeTombstones` now exempts such a file, until a compaction merges it with older ones.
- Large values are single reads of uncached blobs, on two threads: 8,000 per second. There are now four threads. Reading ahead, or several exports per range, would go further.
- In leaves, RocksDB refused files because of tombstones that had outlasted the compaction of the returning range, although the receiver's check had passed. Those parts were sent twice.

The benchmark first counted only the slots that the joiner coordinates. The figures use the 14 slots that its token set has. The simulator passed 550 seeds with 8,146 imports, and all five mutations are caught.
It models an export as atomic, so only `RangeExportTest` covers the overlay.

## The profile

We sampled all threads with `perf` in idle moves of 4.2-5.6 GB of small values, of which a tenth was in the source's log. All four nodes shared four busy cores, so the rates only compare with each other.
These are single runs, except for the first row.

| Finding | Change | Effect |
|---|---|---|
| An export read each uncached value of the log by itself, and cached it. | `ExportedLog` reads 1,024 at a time on 12 threads, past the cache. | The rebuild of `DiskFaultIT`'s data took 7.9-8.3 s instead of 20.5-26.1, in alternating runs of `bench rebuild --memory 64m --keys 230000 --rate 0`. That is with all changes of this section. Streaming such ranges (commit 4b4cc6f8) is not needed. |
| Recent keys were fetched one by one, even if the source had to read them from its disk. | Only values that the source has in memory are omitted. | 110 MB of records instead of 296. The source's read threads had taken 11 s of 54. |
| Each export holds a snapshot, so an erasure during a move never deleted whole files. | Exports of other ranges do not count. | No compaction at the source during the join, instead of 8.5 s. It still rewrites the files at the ends of the ranges afterwards. |
| Overlays were compressed on the one thread that also flushes checkpoints. Export threads had the priority of the data loops. | Five flush threads, and the priority of background work | Not measured apart |
| A leave sent half of its data twice. | See below. | |

Together the first three took a join from 157 to 250 MB/s, and from 10.6 + 6.4 to 7.7 + 3.5 s of CPU per GB.

### Why imports were refused

We had blamed tombstones. But RocksDB also refuses such files within the key span of a **running compaction**, and the imports themselves started those. The receiver's files span the ranges of other nodes, so an import
fitted in no level but 0 and the one below, and a few exports made a compaction of both due. `ImportCompactionTest` shows both effects.

| Option | Leave, MB/s | Receiver's CPU, s/GB | Streamed |
|---|---|---|---|
| As before | 199 | 10.3 | 2.7 GB of 5.6 |
| Pause compactions until level 0 has 48 files, then let them run for a minute | 441 and 175 | 3.9 and 11.2 | Nothing, and 2.4 GB of 4.2 |
| `CompactionPause`: pause them, and wait for those that must run | 139, beside another test cluster | 7.9 | Nothing |
| **The same, and files end at each 256th of the ring** | 409 | 2.0 | Nothing |

- The wait ends after 15 s. With 30 s, one export once held up a leave for all of that time.
- A pause postpones work and saves none. So imported files no longer count as a debt of the tables, which would have slowed checkpoints.
- RocksDB can cut files only by a prefix of whole bytes, and only by an option that is fixed at the opening. So a node that holds the whole ring also gets at least 256 files per level. Writing 1.3 GB to the tables of a node of
  1g took 12.7-14.7 s and 32 s of CPU with that, and 12.7-13.8 s and 33-35 s without. The p99 of a concurrent sync was 9.9, 10.1 and 21.8 ms against 9.9 (three alternating runs on a busy machine).
  Client latency was not compared. Nodes under about 1g keep their files, and so do large values, whose tables are small.
- Files of earlier releases are cut only by their next compaction. A range that shares its 256th with the receiver's rows on both sides still lands above the last level.

### What remains

| Cost in a join of 4.2 GB | s/GB | Why it stays |
|---|---|---|
| Reading the log, and copying the overlay's rows | 3.1 | A direct read costs about 20 us in a virtual machine. An export needs about 2% of the log, so a sequential pass would cost more. |
| Compressing the overlay | 2.1 | The log is not compressed. A checkpoint would have paid this later. |
| Compilers at both ends | 2.3 | It is paid once per process, about 10 s. |
| Control loops, much of it still interpreted | 1.6 | They also answer the polls of the benchmark. |
| Reading, writing and verifying chunks | 0.8 | This and the kernel's part of the loops are all that a linked file costs. |

So the target of 2 s per GB holds at most for rows in the last level. Large values took 4.1 s per GB in the export threads, mostly for one disk read per blob. A range is contiguous in each blob file, but RocksDB tells no
offsets and disables read-ahead for them. The witnesses' [comparison](transfers.md#the-comparison-after-a-rebuild) comes on top, with 12 s per GB of small values and next to nothing for large ones.

## Results

Three rounds ran 0.6.0 and this release side by side on the same data and one disk, and swapped their CPUs. Alternating them would have taken twice the time. The build did not yet cut files at the 256ths of the ring.
[docs/performance.md](../docs/performance.md#joins-and-leaves) has the rates. A time limit ended this release's runs before their read-back, and two of them during the leave. The runs of 0.6.0 passed the checker.

| Target | 0.6.0 | This release |
|---|---|---|
| 400 MB/s under load | 66-98 | **Missed:** 94-143. Idle joins reached 386-389. |
| 2 s of CPU per GB | 34-46, with the requests | **Missed:** 20-24 with the requests, and 9.5-9.6 when idle. [The profile](#what-remains) has the parts. |
| p99 within 10 ms, no failed request | 7.1-11.3 ms, and a p99.9 of up to 82 | 7.4, 9.0, 9.2 and 12.0 ms, and a p99.9 of up to 24. No request failed. |
| Within `--memory 1g` | Up to 1,309 MiB | Reached: up to 986 |

### Why a loaded move is slower

We guessed that the bursts of exports, or the shared disk, made the [pacing](pacing.md) lower the rate. Both guesses were wrong. These are single loaded joins, with counters in `StreamingRate`:

| Variant | On the disk, MB/s and p99 | On tmpfs |
|---|---|---|
| Before the changes of the profile | 84, 6.0 ms | 122, 5.0 ms |
| **This release** | 145, 6.5 ms | 169, 5.2 ms |
| One export thread, and three for values | 106, 5.5 ms | 176, 4.9 ms |
| An objective of 20 ms | | 163, 5.1 ms |

No stage's mean congestion exceeded 3%, and the objective made no difference. The mean limit was 1.5-1.7 times the used rate. The limit is capped at twice the rate of the last half second, and a move pauses
whenever it waits for an export or a handoff. So each pause lowers the limit, which then has to rise again.

On the final build, one pair on tmpfs tried a cap of three times the peak rate, with a decay of 5 s. Both runs passed the checker, and `StreamingRateTest` passes with it:

| Cap | Join, MB/s and p99 | Leave |
|---|---|---|
| Twice the recent rate, as released | 169, 4.8 ms | 354, 5.0 ms |
| Three times the decaying peak | 233, 5.5 ms | 373, 5.1 ms |

So the cap explains a part of the join's gap. With the higher one, the sources used under a third of their limit, so the rest is probably the creation of exports on threads of low priority. **The change is not in this release:**
it affects all pacing, and was not run on a disk, a slow link or the simulator's seeds.

## Power loss

We traced the system calls of an import and of a clone's installation, and read the code for each step. We found no fault. No test cuts the power, or drops unsynced writes.

| Step | What is durable first | After a power loss |
|---|---|---|
| A file is staged. | Nothing relies on it until `fsync` and a verification. | Exports are deleted at the start. A clone's files are verified again. |
| An ingestion | The summary of versions, then each file, then the directory, then the MANIFEST | Each family has all of its files or none. |
| Between families | Promise rows and large values precede their records. | Rows without a record are never read, and an erasure removes them. A tombstone may lack its purge candidate on this node, if the range is then merged without an erasure. |
| Logging the records that older stores hide | The ingestion | The range was not reported, so it is erased or merged again. |
| The range is reported. | The count of loads in the tables, then the gap and the bounds in the metadata | Tables with a lower count than the metadata count as damaged. |
| A clone is committed. | Its tables, MANIFEST, `CURRENT` and directory, then one rename and a sync of its target directory | Each opening repeats the links, syncs the directory, and only then retires the committed copy. |
| The source deletes whole files. | The erasure, in the log | The replay hides any uncovered row, and erases again. |

## Bugs

- The simulator failed 5 of the first 150 seeds, because a node's first vote deletes the staged files of clones, and took those of exports with them. They now have another directory.
- A test with late reports exhausted the receiver's heap: it read every value that an older store hid. An export bounds only compressed bytes. Such a load now fails at a few megabytes, and the range is streamed.
- A purge entry in the receiver's log hid an imported record. Only a recovery could reach that, since other transfers erase the copy first.
- An export compressed the large values of releases before 0.5.0, whose records have no length. A read took the frame's size for it, and ended the process.
- The benchmark once reported a record as missing after a leave. It read only the tables, and the key lay in the last 310 KB of a streamed slot. A stream stores a last chunk of that size in the log. The run's files were gone,
  so that is an inference. The benchmark now reads the log too, and has missed no record since.
- RocksDB estimates a range's size in whole blocks, and one block refers to hundreds of blobs. An export of large values was eight times its target until the estimate also used the range's share of the records.

## Next steps

- Keep the streaming rate through the [pauses of a move](#why-a-loaded-move-is-slower).
- Read large values ahead, or in parallel.
- Witnesses still [compare the whole range](transfers.md#the-comparison-after-a-rebuild) afterwards.
- A range that stays pending for a lap of the receiver's log is streamed from then on, if any of its writes was not overwritten. That affects mainly a replacement in a cluster of one group. Handing off large
  ranges in parts would fix it, and would also bound what a restart repeats.
- A range that is received again after a restart meets the tombstone of its first part, and is streamed. A large one should wait for the compaction.
- A file that reached the last level without being rewritten has sequence numbers above 0, and is rewritten by an export.

## The rules of 0.7.0

From feature level 5, a range with at least 4 MiB of tables arrives as **exports** of about 128 MiB of table files, up to eight at a time:

1. The source links the files of its last level that lie within the range. It writes everything else to new files: the upper levels, the log and the files at both ends, with their deletions.
2. The receiver copies the files, and verifies them as in a clone. It ingests the linked files and those above them in one atomic step, so a replaced or purged row is never visible.
3. It fetches the records of the last minute that the source has in memory, which the files omit, through its log.

Large values are copied one by one, still compressed. The receiver streams records instead in these cases:

- Its tables have a row or a tombstone in the range. They get rows if its log wraps while the range is pending, and keep the tombstone of an erased range at least until its compaction, 10 to 20 s later.
  So a range that a restart repeats, or that returns to a former owner, is often streamed.
- A compaction whose files span the range is still running after 15 s.
- A file has failed three times, the transfer has failed three times in a row, or the source lacks the space for a compaction.
- A restore is running, or the source does not vote.

## The first run in full

A node joins three, receives 14 of the 24 slots that hold the cold data as files, and leaves again. A slot has 0.7-0.9 GB, against 1.2 GB at 400 nodes. Nodes had 3 pinned cores
and `--memory 1g`, and both clusters shared one disk of an AMD EPYC virtual machine. **The targets of 400 MB/s under load and 2 s of CPU per GB are missed.**

| Values, data moved | Move, one run each | Idle MB/s | Idle CPU of source + receiver, s/GB | MB/s at 33,750 requests/s | p99 before and during, ms |
|---|---|---|---|---|---|
| 0.5-1 KB, 12.5 GB | Join | 200 | 14.5 + 4.2 | 160 | 5.6, 25 |
| | Leave | 670 | 3.2 + 4.0 | 320 | 7.1, 8.8 |
| 16 KiB, 10.1 GB | Join | 275 | 5.0 + 2.1 | 135 | 5.2, 7.4 |
| | Leave | 310 | 4.4 + 6.6 | 160 | 7.3, 10.7 |

No request failed, and no receiver exceeded 982 MiB. A joiner took at most 1.08 times the space of the files that it received. All 36 M generated small records were intact after the four moves; the checker's read-back did not run.
The leaves returned ranges to their former owner, which had to stream an eighth of the small values and most of the large ones. The runs precede [two changes](range-exports.md#the-first-results) that should speed up joins, and
did not wait for the witnesses' comparisons between moves.

```sh
options='--memory 1g --cores-per-node 3 --threads 3 --node-argument=--max-warm-up-ms=1 --cold-slots 24 --rate 33750,0'
bin/tessaline bench streaming $options --cold-keys 1000000
# Small values: the java command under Rebuilds, with this class and these arguments.
#   dev.tessaline.bench.repair.LargeMoveBenchmark $options --table-keys 36000000 --cold-keys 2000000 --cold-value-size 1000
```
