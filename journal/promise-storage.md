# Storing promises

## Problem

[Conditional writes](conditional-writes.md) add an extension to a record's header, whose promise merges by maximum. Every `DEL` now stores a prepare and an accept, so promises are common.
A review of the design, before any code existed, found four ways in which the engine would handle them badly:

1. The engine could change a header only by logging the whole record again. A prepare would make the commit thread, which serves every write of the node, read and write up to 8 MiB.
2. A write whose timestamp exceeds all of the tables skips them (`VersionSummary`). It would miss the promise there. One flag for "the tables hold a promise", as for report
   histories, would end that shortcut for all keys at the first `DEL`.
3. A cell of `VersionCache` has no room for a promise, so a cached header would hide one.
4. A purge that tests for an open promise before it is queued erases a prepare that commits in between.

Records without an extension keep their bytes. The extension's length uses 11 spare bits of a log entry, and a spare flag of a row.

## A prepare logs a header update

| Option | Verdict |
|---|---|
| Log the record again | Problem 1. Even a small value is a synchronous disk read if memory lacks it, and such reads do not overlap on the commit thread. Not built. |
| Promises as entries and rows of their own | Every read of every key needs a second lookup, scans merge four sources, and a load has two kinds of rows to shadow. Not built. |
| An entry with only the promise | Header reads, the change log and the purge index must each combine two entries. Not built. |
| An entry with the whole merged header and no value | Chosen. It takes 128 bytes for most keys, and only the readers of values know about it. |

In memory, such a **header update** has the address of its base, the entry with the value. A checkpoint copies a base although it is not its key's latest entry, so a base that has
left the log is in the tables. The address is not on disk: a replay finds the same base by indexing the entries in order.

Usually the accept follows within milliseconds, and replaces both entries. Only an abandoned prepare reaches a checkpoint, which then writes the whole record once more. Updating only the
header row would save that, but the blob's own header would become stale, for a rare case on a background thread.

Four details were not obvious:

- **A base in the tables is valid only if the update is still the latest entry after the read.** Otherwise a checkpoint may have skipped the base, or copied a later record. Comparing versions is not
  enough, because two restored reports can share a version.
- **An update does not know the length of its value,** since the version cache does not. A scan therefore ends its pass at an update, and loads the value before it weighs the page.
- **A checkpoint now reads the tables.** After a failed flush only a write reopens them, so it writes first. Otherwise each retry would fail at the same read.
- **`LogDrain` also copies overwritten entries,** whose base may be gone. It skips those, since a later entry of the key follows.

## Blind writes skip the tables unless a filter says otherwise

A closed promise cannot be dropped when a later blind write arrives. A delayed blind write below it would then get that replica's vote, although the proposal never saw it.
So a blind write must inherit the promise, and needs to know per key whether the tables have one.

| Option | Verdict |
|---|---|
| One flag, or one per slot | Problem 2: some 50,000 deleted keys cover nearly every slot. Not built. |
| A Bloom filter that is stored with the checkpoint | It only fills, since purges cannot clear bits, and each checkpoint would write megabytes. Not built. |
| A filter that is rebuilt from the records | It reads all tables after each start: up to 150 GB for a few promises. Not built. |
| A filter that is rebuilt from an empty row per promise | Chosen. It is a second instance of [`TokenFilter`](purge-rate.md), which already rebuilds a segment when wasted lookups have cost as much as the scan. |

The rows are in the column family `checkpoint`. A new family would be created when the tables open, and 0.6.0 could not open them after a downgrade. In `purge-candidates`, every sweep would pass the
permanent tombstones again, which an earlier release removed from there for speed. A load ingests the promise rows first, so a crash can leave a surplus row but never lacks one.

## Caches

`VersionCache` drops a header with an extension. Cells that hold only a promise would need 48 bytes instead of 32 for every key, and would still not hold a `DEL`'s tombstone. The value cache stores whole log entries, so
header reads of such keys use it instead.

## Cost

The target was at most 5% more CPU for keys without conditional writes. [measurements.md](measurements.md#070-against-060) has the figures.

| Attempt | Result |
|---|---|
| The releases in turns, four clusters at once | Useless. The host withheld 12-71% of the CPU time (the vCPUs waited 496-2,046 s per run), both releases fell behind their rate, and equal runs differed by up to 60%. |
| Both releases at once, swapping CPUs (waits of 5-74 s per run) | Within 1% for the mixed workloads, in and beyond memory. The last eight CPUs gave figures about 5% lower for either release, which explains the worst pairs. |
| In turns on a quiet host (waits of 1-3 s) | Mixed workloads are level at their peak. Only `SET`s at a fixed rate cost 12% more, against 2% less side by side. **That misses the target, and is unexplained.** |

In a profile of the mixed workload, the header read after each store had 3.2% of the Java samples, two thirds of it in the prefetch. It is the first suspect. The commit thread already sees each promise as it merges,
and its order is all that the vote rule needs. So it now marks each record that it stored unchanged, and the replica votes on those without a read. A mark per record, and not per batch, keeps one
key with a promise from slowing the others.

| Only `SET`s at 25,000/s; nodes of one core on a busy machine, in turns | CPU per request, µs |
|---|---|
| 0.6.0 | 82.8, 80.2, 80.9 |
| 0.7.0 with direct client sockets, and the marks switched off | 75.6, 65.4, 72.3 |
| With the marks | 72.4, 73.9, 73.7 |

**The target is met, but the suspect was wrong, or at least not shown right.** The marks' own gain is below the noise; by the profile it is about 3% of the Java time. The rest comes from other changes to the request path, and the 12% stays unexplained.

Beyond memory, later runs cost [0-24% less than 0.6.0](uncached-requests.md#in-a-cluster).

Side by side, the write-only runs of 0.7.0 had a p99 of 150-670 ms in all six pairs, and those of 0.6.0 5-33 ms. Alone, its longest request took 73 ms, and no JVM pause reached 100 ms. The likely cause is [a neighbour's deleted files](disk-stalls.md#deleting-files-stalls-the-disk-too).
Tables with many promises were not timed under blind writes; `PromiseFilterTest` only counts their lookups.

## Tests

`StorageModelTest` and `KilledProcessTest` compare random prepares, accepts, purges, loads, restarts and torn writes with a map that uses `VersionedValue.mergeInto`. `PromiseStorageTest` and `PromiseFilterTest` are directed.
The model's first failure was its own: it drew a ballot below `Version.NONE`, which no coordinator can. Eleven of twelve mutations of the new code failed a test; the twelfth, in the check of a base in the
tables, got a test of its own. The test of the largest record found [an older bug](bugs/bug-early-flush-return.md).
