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
tombstone is in the memtable, the erasure is still in the log, and no snapshot is open.

## Results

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

## Bugs

- The simulator failed 5 of the first 150 seeds, because a node's first vote deletes the staged files of clones, and took those of exports with them. They now have another directory.
- A test with late reports exhausted the receiver's heap: it read every value that an older store hid. An export bounds only compressed bytes. Such a load now fails at a few megabytes, and the range is streamed.
- A purge entry in the receiver's log hid an imported record. Only a recovery could reach that, since other transfers erase the copy first.
- An export compressed the large values of releases before 0.5.0, whose records have no length. A read took the frame's size for it, and ended the process.
- RocksDB estimates a range's size in whole blocks, and one block refers to hundreds of blobs. An export of large values was eight times its target until the estimate also used the range's share of the records.

## Next steps

- **An export reads each uncached value of the log by itself,** where a stream overlaps those reads. With 132 MB of log beside 9 MB of tables, `DiskFaultIT` rebuilt in 40 s instead of 12. It may also have slowed the
  benchmark above. `RangeExporter` should read them in batches. Streaming a range with over 8,192 logged keys and under 1 KiB of tables per such key avoids the export in that test, but was not timed on a quiet machine.
- Repeat the benchmark against a stream, and profile the source. Find why a compaction leaves the tombstones of an erased range.
- **Witnesses still compare the whole range afterwards,** since they have no cursor for its new owner. That takes more CPU than the move. A witness that has followed the old owner's log beyond the end of the transfer
  has all that was loaded, so it could start from the position at which the new owner became pending.
- A range that stays pending for a lap of the receiver's log is streamed from then on, if any of its writes was not overwritten. That affects mainly a replacement in a cluster of one group. Handing off large
  ranges in parts would fix it, and would also bound what a restart repeats.
- A range that is received again after a restart meets the tombstone of its first part, and is streamed. A large one should wait for the compaction.
- A file that reached the last level without being rewritten has sequence numbers above 0, and is rewritten by an export.

Commit 4b4cc6f8 streams such a range instead. It is reverted, because its gain was not shown and the tests of exports have not finished on it.

## The rules of 0.7.0

From feature level 5, a range with at least 4 MiB of tables arrives as **exports** of about 128 MiB of table files, up to eight at a time:

1. The source links the files of its last level that lie within the range. It writes everything else to new files: the upper levels, the log and the files at both ends, with their deletions.
2. The receiver copies the files, and verifies them as in a clone. It ingests the linked files and those above them in one atomic step, so a replaced or purged row is never visible.
3. It fetches the records of the last minute, which the files omit, through its log.

Large values are copied one by one, still compressed. The receiver streams records instead in these cases:

- Its tables have a row or a tombstone in the range. They get rows if its log wraps while the range is pending, and keep the tombstone of an erased range at least until its compaction, 10 to 20 s later.
  So a range that a restart repeats, or that returns to a former owner, is often streamed.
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
The leaves returned ranges to their former owner, which had to stream an eighth of the small values and most of the large ones. The runs precede [two changes](range-exports.md#results) that should speed up joins, and
did not wait for the witnesses' comparisons between moves.

```sh
options='--memory 1g --cores-per-node 3 --threads 3 --node-argument=--max-warm-up-ms=1 --cold-slots 24 --rate 33750,0'
bin/tessaline bench streaming $options --cold-keys 1000000
# Small values: the java command under Rebuilds, with this class and these arguments.
#   dev.tessaline.bench.repair.LargeMoveBenchmark $options --table-keys 36000000 --cold-keys 2000000 --cold-value-size 1000
```
