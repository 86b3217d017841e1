# Moving a node as files

## Problem

A machine holds 150-450 GB, and its group has two copies until a rebuild ends. [Streaming](streaming.md) took half an hour to several hours for that. These figures are of 0.6.0 with 4 GB on three nodes of
two cores, mostly single runs, as small/large values. "Loaded" means 33,750 requests/s.

| Operation | Idle, MB/s of data | Loaded | CPU, s/GB on source + receiver |
|---|---|---|---|
| Rebuild | 184/296 | 97-125/124 | 6+10/4+6 |
| Replacement of a running node | 197/263 | 138/77 | 6+9/5+7 |
| Join | 134/175 | 44-71/80 | 7+11/5+9 |
| Leave | 155/205 | 17-51/26 | 8+9/7+7 |
| Catch-up by comparison, 15% missed | 34/183 | 12/67 | 78+48/4+10 |
| A prototype that copied table files | 1,080-1,820/3,200-3,450 | 590-610 when paced | 0.13+0.5/0.16+0.22 |

Zstandard took at least 35% of a receiver's samples, other RocksDB code 21%, and Java 19%. So no tuning of the stream could come near a copy of the compressed files. For values that compress
3.1-fold, the limits in MB/s of data are 3,900 for a link of 10 Gbit/s, 5,000 for a disk that writes 1.6 GB/s, and 61,000 for CRC32C on one core.

## One source

A takeover chose the first source of a range by the parity of its last token, and every token of a token set is odd. It now hashes the token, and `StreamingScenariosTest` checks the shares. A cluster of one
group still streams from one rack, because its whole ring is one range.

## How the log gets across

The tables alone are no state of the store: they can hold a value whose tombstone and purge are only in the log. And the takeover ends with a catch-up from both witnesses' logs, which wrap in a minute or two
under load, long before 150 GB have arrived.

| Option | Verdict |
|---|---|
| Spool the source's log and all later changes at the receiver, then pin one checkpoint of the tables | The first design. It needs a second log that grows with the duration, pins every file that a compaction replaces, and cannot resume after the source restarts. The cursor for the second witness expires anyway. Not built. |
| Copy `ring.log` too, and reopen the directory | The log is overwritten during the copy, its size depends on the source's memory, and a reopening ends the claim. Not built. |
| Merge the log's records through the receiver's log | A merge by version is not the source's state. The last form of a tombstone loses to every record, so the table's old value would return. Not built. |
| **Copy the live files in passes, then take one short snapshot** | Chosen. Table files never change, so they are a cache that needs no validation, no state at the source and no recovery. Only the last step has a meaning in the protocol, and its length depends on the log, not on the store. |

A file is identified by its name, size, inode and modification time. A name alone recurs after a rollback of the source's disk, and RocksDB checks the identity of tables but not of blob files.

The snapshot exports the log while writes go on. Three cases were not obvious, and `LogExport` states the rules:

- An entry that is overwritten during the export is skipped, and its successor may be a purge, which no change log reports. A second pass therefore reads each key that was written during the first.
- The base of a [header update](promise-storage.md) counts as live. If it were exported and a checkpoint then took the update, it would replace a row that has the promise.
- The tables are linked last, so an entry that a checkpoint takes first is in them.

The review of the design set four conditions. The first three have a case in `StoreCloneTest`, and the last one mutations.

| Condition | How it is met |
|---|---|
| Keep the tables' highest timestamp and flags | The receiver rewrites only the log positions in the checkpoint row. Promise rows are in the same family, and come with the files. |
| Copy the log's erasures | Purges are exported as deletions, and range erasures are applied before the tables are linked. |
| Install only into an empty store, and erase other ranges | Both are done on the staged copy or just before the one rename that commits it. |
| Validate the source, inherit its bounds, record a gap | The source must vote in the same state before and after its snapshot. The clone then only yields cursors and bounds, and the takeover's ordinary transfers validate the claim and record the gap. |

So the ownership protocol did not change, and a node falls back to streaming by starting the same transfers without a clone.

## Verification

A checksum per chunk would miss a bad block on the source's disk and a lost write on the receiver's. So the receiver reads each file back past the page cache, and checks the checksums within it. RocksDB has no call
for blob files, so `BlobFileCheck` parses them.

A test changes each byte of each kind of file in turn. **It found that RocksDB's `verifyChecksum` skips the partitions of a filter.** Opening the file reads them, but not if the block cache has them from an earlier
copy, which is exactly the case of a file that is fetched again. Each verification now has a cache of its own.

## Applying the log

A log can hold four times a node's memory in live records, and those are not compressed yet. These are single runs of the receiver's step on four shared cores, with 1.7 GB in the log and 1.3 GB of tables:

| Variant | Time | CPU |
|---|---|---|
| The tables' usual options | 12.8 s | 39 s |
| Three flush threads, no compaction | 44 s | 49 s |
| The same, but the side families compact (while other work took three of the cores) | 14.3 s | 20 s |

We expected the second row to be the fastest. Each key looks for side rows to delete, and those lookups then probed 150 files in each of two families. The third row leaves one compaction for after the installation.

## A catch-up beyond the log

A comparison with both witnesses took 39 s where streaming everything took 24 s. Taking the witnesses in turn halved the bytes, but took 50 s. With clones the gap is several times as large.

| Option | Verdict |
|---|---|
| Give up the ranges, and rebuild by takeover | It needs no new rule. But a witness that reboots meanwhile has no second witness, so the group would need an operator. Not built. |
| Compare for some seconds, and clone if the projected time is longer | Small ranges vote within those seconds, and a copy that votes cannot be replaced. Not built. |
| Send only the table files that are newer than the cursor | The best for large values and full disks. It needs a durable map from log positions to file numbers, and a lookup of every key in those files. Not built. |
| **Stay an owner, stage a clone beside the copy, and swap** | Chosen. It needs space for both. |

The swap erases an owner's copy, which may hold a write that only one witness has acknowledged too. After a crash it could then catch up from the other witness alone. So it first checks that both witnesses have
followed its own log beyond the start of this process; `CopyReplacement` has the invariant.


With 1.8 GB of values, of which a fifth had changed, a node voted 13.9 and 11.2 s after its start, for 43 and 28 s of CPU. By comparison it took 25.5 and 28.8 s, for 91 and 106 s. Those are two outages each, not
alternating, with all nodes on four cores: `bench catch-up --memory 128m --keys 600000 --value-size 3000 --missed-writes 130000 --trials 2 --node-argument=--max-warm-up-ms=0`.

The first run on real processes found a race that no storage test had: RocksDB's file manager outlives a closed database, and was still deleting the erased tables while the swap listed them. The swap failed, the next
opening completed it, and the catch-up went on by comparison. The swap now ignores a file that is already gone.

## Results

[docs/performance.md](../docs/performance.md#rebuilds) has the figures and the commands. With 3.2 GB in values of 2,000 bytes, a fifth of it in the log, a clone moved 216-231 MB/s for 8.3-9.1 s of CPU per GB.
Streaming in the same build moved 97-106 MB/s for 21-22 s (three alternating idle runs, all nodes on four busy cores).

| Target, at 30 GB per node | Values of 16 KiB | Values of 512 bytes |
|---|---|---|
| 600 MB/s of data under load | Reached: 646-655, a sixth of the limit of a 10 Gbit/s link | **Missed** in the only run: 553. Files took 36 s and the log 3 s. The catch-up and the return of the slots took 12 s. |
| Idle, at most 1.5 times a plain copy | **Missed:** 1.9-2.3 times, of which the former `--stream-rate` explains 1.4. Not repeated. | Reached: 0.4-0.7 times, but on disks that took 42 and 57 s for the copy |
| 2 s of CPU per GB | Reached: 1.4-1.6 when idle | 1.7-2.2 until three copies. **Missed** with the [comparison](#the-comparison-after-a-rebuild) that follows. |
| p99 within 10 ms, no failed request | Reached: 8.8-8.9 ms | **Missed:** 11.1-11.5 ms, with 2.5% steal time and the receiver on the witnesses' disk. No request failed. |
| Within `--memory` | Missed by 20-43% before the [change](#memory); reached with 1 GB of data after it | Reached: 874-968 MiB |
| 1.2 times the disk space | Not measured | Reached: 1.01 |

The rate fell from about 450 to 150 MB/s of files after 16 s, also when idle, so the shared disk probably limited it. The threads that copy files got a lower priority after the loaded run, and its effect is not measured.
Overlapping the log with the files was not built: the installation takes 1.6-2.4 s of 24-55. With a log that an import has filled, it takes 19-38 s for 1.5 GB on four shared cores.

Clients loaded 60,000 small values per second on four cores, so `TableDataset` writes them as table files, and links those into all three nodes: 56 M in 36 s. They are all in the last level, so no compaction replaces files during a pass.

### The loaded rebuild on the final build

Two rebuilds of 30 GB of small values at 33,750 requests/s had three copies after 39 and 41 s (767 and 732 MB/s), and were ready after 47 and 49 s (638 and 619). Each receiver had all 56 M records, and the checker found no failure
and no violation in 4.3 M requests. No node exceeded 943 MiB.

**The p99 was 23 and 52 ms, against 11.5 in the earlier run, and the cause was not measured.** The host took at most 0.3% of the CPU time, and a second cluster ran on other CPUs and tmpfs. The receiver's pacing saw no congestion.
The suspects are the one disk of all three nodes, the return of the slots to a process without a warm-up in the last 8 s, and a regression. The benchmark's `--json` timeline would tell the first two apart.

### Memory

Nodes of 1g reached 1,464 MiB. It was neither a leak nor the clone. A witness at 1,322 MiB had this, after a load of large values:

| Part | MiB |
|---|---|
| The minimum heap, which is half as much again as its share of 1g | 384 |
| Storage's share | 640 |
| Freed blocks in 134 malloc arenas, which a trim returned | 100 |
| The JVM's code and metadata, libraries, stacks and network buffers | 200 |

| Change | Effect, in single runs |
|---|---|
| Two arenas | A witness with small values peaked at 1,219 MiB. Four arenas and a trim every 5 s gave 1,226, so there is no periodic trim, whose locks would stall reads. |
| Storage gets what 704 MiB for the JVM leave, and at least 320 MiB | 915-926 MiB. This reverses [K44](bugs/bug-K44-default-memory-exceeds-container.md), but only between 512m and 1.9g. |
| One trim after an installation, and one after the warm-up | A receiver of 2g with a full source log peaked at 1,994 MiB instead of 2,047. |
| Change files are deleted once they are applied | In the same runs, 1.00 times the space of the files instead of 1.42 |

The warm-up still takes a node of 1g to 1,196 MiB, since its scratch nodes run beside storage's resident memory.

### The control loop

Chunks still pass through it, as frames of 508 KiB. That costs 0.7-0.9 s per GB of files at each end, a third to a half of it in the kernel, so it would limit a clone to about the rate of a 10 Gbit/s link. At 30 GB the loops were at most half busy.
On a receiver that shared four cores with both witnesses, 11 of 12 timers were at most 2.5 ms late, and one 30 ms. Client requests do not wait for that loop, so a second transport for files was not built.

### A corrupt file at the source

| Option | Verdict |
|---|---|
| The source verifies a file as soon as it is requested again | It restarts to [salvage](bad-blocks.md) its tables. The group then has one copy, and the damaged tokens need `recover`. |
| The source waits until none of its ranges has a claim | It cannot see that an owner is catching up. |
| **The receiver reports the file once it votes, one report at a time** | Chosen. A receiver that restarts first forgets its reports, which leaves the damage to the scrub. |

In one run on real processes with 4 KiB of a blob file zeroed, the source restarted 1.4 s after the installation, and rebuilt 0.009% of the ring. Only the connections to it failed.

### The comparison after a rebuild

**This is the next step.** The new copy inherits cursors for its witnesses, but they have none for it, and its log does not report the cloned records. So each compares all keys with it. For 4 M keys that took 37 s and 40 s of CPU,
about 4.5 times the clone's in that run. For 56 M it had not ended after three minutes. We found it only because a benchmark waited for it.

A witness could take a cursor without a scan. The new copy holds nothing beyond what the two witnesses had at known positions, so it could name those with its own position. A witness whose own log and whose cursor for the other
reach them already has every such record. Catch-ups rely on cursors, so that rule needs the simulator and mutations first.

After a join of 10 M small keys, the comparisons took 60 s and 66 s of CPU on the three nodes, about as much as the move itself. Nearly all of it is four scans at 1.4 us per key, half of which is decompression.
So only the rule would help. **It is not built,** because working it out showed three gaps:

- A cursor promises only the records that its peer still holds. The old owner erases a range as soon as it has handed it off, so a witness's cursor can pass records that it never saw. The handoff would have to wait for both witnesses.
- The source may overwrite a record after its snapshot. A witness's cursor can then be beyond the snapshot while it has neither version, and the new copy has the older one outside its log.
- The witness must read the new copy's log from before its gap, which every request now refuses. That exception must end with any later load, restore or restart.

### Simulation

The simulator passed 1,000 seeds with 297 clones, 57 of them in catch-ups. It also passed 1,500 seeds that were limited to short logs and whole groups, with 862 and 164. All six mutations are caught. One survived
at first, because its test never delivered the request that it had held.

## Joins, leaves and the replacement of a running node

They use the same staging and verification, but [another installation](range-exports.md), because the receiver has tables of its own and takes stores meanwhile.

## The rules of 0.7.0

### Transfers

The receiver requests checksummed chunks of up to 1 MiB. Records merge by version, so repeated and reordered chunks are harmless.
The receiver picks the cheapest method that yields every record of the source:

| The receiver's copy | Method | Cost |
|---|---|---|
| Has a cursor for the source | Read the source's log from the cursor. | The source's writes since the cursor |
| Has records but no cursor | Compare hashes, or in a large catch-up clone the store. | A scan on both nodes, or the compressed files |
| Is empty | Export the range, or stream a small one. | The compressed files, or the data |
| Is empty, as is the whole node, in a takeover | Clone the store of one witness. | The compressed files |

A new copy inherits its source's cursors, so a rebuild streams each range from one rack and only catches up with the other.

Streamed records are written straight to table files, so each byte is written once and the log keeps its hot keys. The main exception is records of the last minute, which go through the log
so that they stay in memory.

If a connection drops, up to eight exports or runs of 64 MiB are repeated. If either end of a handoff restarts, its up to four unfinished ranges start again. In a cluster of one group, a
replacement moves the whole ring as one range.

### Store clones

A node that rebuilds all its ranges, after a lost disk or in place of a dead node, copies the files of one witness without decoding them:

1. It copies the source's table and blob files to `records/clone/`, and repeats that for the files that compactions have written meanwhile, up to three times.
2. The source takes a **snapshot**: hard links to its tables, and a copy of the latest entry of each key in its log, purged keys included. The receiver copies the files that it lacks.
3. The receiver applies those entries, erases whatever is outside its ranges, and replaces its empty tables in one atomic step.
4. It catches up with both witnesses from their logs, and votes. Its hot keys are in the tables until their next write.

Each file is read back and checked against the checksums that the source wrote into it, so damage on either disk or in between is found.

| Event | Result |
|---|---|
| Either end restarts, or the connection drops | The clone resumes, and repeats at most eight files. A restarted receiver first verifies the others again. |
| A file is corrupt, short or unreadable | It is fetched again. After three failures the receiver clones the other witness, and then streams records. Once it votes, it has the source verify the file. A source that finds damage restarts, and rebuilds the damaged tokens. |
| The source's snapshot would leave it too little space for a compaction | The same. A snapshot takes at most the size of the log, and is deleted after a minute or two without a read. |

A clone needs feature level 5, a source with at least 64 MiB of tables, and a takeover of at least 90% of that source's ranges. It is not used during a restore. `--stream-rate` counts the bytes of the files.

A restarted node that neither witness's log reaches back to clones too, because a comparison decodes every small value on three nodes. It keeps its copy until step 3, and erases it only if both witnesses
vote and have followed its log, so that each holds all that it ever acknowledged. It compares instead in these cases:

- It lacks free space for 1.2 times the source's files, or holds records of other ranges.
- A witness is down, is moving a range, or does not answer for a minute.
- Over seven eighths of the files hold values of 4 KiB or more, which a comparison does not read. If many of those have changed, that is slower than a rebuild.

## The first runs with 30 GB

A wiped node clones the store of another rack. Three nodes with 4 pinned cores and `--memory 1g` shared one disk and the loopback interface of an AMD EPYC virtual machine. Each held
**30 GB of JSON**, which is 10-12 GB of files. The page cache was empty. Times run from the first transfer until the node is ready, which under load is several seconds after it has the third copy.

| Values | Requests/s | Time, s | MB/s of data | CPU of all nodes, s/GB | Client p99 before, and during, ms |
|---|---|---|---|---|---|
| 512 bytes | 0 | 28, 28, 24 | 1,072-1,285 | 2.2, 1.7, 1.8 | |
| 512 bytes, one run | 33,750 | 55 | 553 | 9.2, with the requests | 7.8, and 11.5 |
| 16 KiB | 0 | 23, 28 | 1,082-1,301 | 1.6, 1.4 | |
| 16 KiB | 33,750 | 47, 46 | 646-655 | 8.0, 7.7, with the requests | 5.1-5.6, and 8.8-8.9 |

No request failed, and three rebuilds of small values were compared record by record. The final read-back of the clients' keys did not run, so the checker gave no verdict. At 553 MB/s, 150 GB takes 5 minutes and 450 GB takes 14 (extrapolated).

With small values, `cp` and `sync` of the directory took 42 and 57 s, no node exceeded 968 MiB, and the receiver took at most 1.01 times the space of the files. The large values ran on a disk that copied them in 12 s,
with `--stream-rate 600000000` and twice today's memory for storage.

Two costs come on top. Live records in the source's log must be compressed, at about 12 s of CPU per GB; these logs held 0.2 GB. And both witnesses then compare all keys with the new copy in the
background, which took 10 s of CPU per million keys on a busy machine.

```sh
options='--memory 1g --cores-per-node 4 --threads 3 --node-argument=--max-warm-up-ms=1 --rate 0,33750,0,33750'
bin/tessaline bench rebuild $options --cold-keys 1750000
# Small values, which are written straight into the tables:
./mvnw package -DskipTests
java -XX:+UseZGC -Xmx16g -Dtessaline.launcher="$PWD/bin/tessaline" -cp "$(printf 'tessaline-%s:' {bench,server}/target/{classes,test-classes,'lib/*'})" \
  dev.tessaline.bench.repair.LargeRebuildBenchmark $options --table-keys 56000000
```
