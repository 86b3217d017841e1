# Space and memory of large tables

## Problem

Data size sets a cluster's machine count. Overwritten large values that had arrived in table files kept their space, filters
took 1.75 bytes per key outside `--memory`, and the pacer assumed a write amplification of 4.

## Compression

`StorageBenchmark` at 1/32 scale: 40 MiB of memory, and 2.7 M JSON-like values of 560 bytes (1.56 GB) that are streamed and then overwritten
twice, unpaced, on tmpfs. One run each on an overloaded host, so rates and CPU times are rough. The figures are of the second pass, and include the log.

| Compression | Bytes written per byte | Space over the data | Writes/s | CPU per write |
|---|---|---|---|---|
| None | 15.6 | 1.97 | 45,000 | 43 µs |
| LZ4 | 7.2 | 1.15 | 21,000 | 84 µs |
| LZ4, and Zstandard in the last level | 6.7 | 0.90 | 15,000 | 90 µs |
| **Zstandard, level 1** | 4.4 | 0.90 | 20,000 | 80 µs |

Zstandard stores the values in a third, and LZ4 in 58%. It halves the sustained rate of cold writes. We accept that because hot keys no
longer reach the tables. It also doubles the CPU of receiving a range (3 to 7 µs per record), so a small store omits it there.
**Small values that do not compress miss the goals** of 5 and 1.5, as the first row shows.

## Other changes

| Change | Result |
|---|---|
| Slow checkpoints while upper levels exceed a quarter of the last (`TableTuner`), without compression | Space from 3.8 to 2.0; the rate from 130,000 to 45,000/s, because the compactions were only postponed before |
| Move streamed large values to blob files, and give that family a small base level | 25 GB in values of 32 KiB, with 1,280 MiB: 10.9 GB after streaming, tables of 8.7 GB after two passes, at most 22.7 GB with the log |
| Partitioned filters of 12 bits in the block cache | Bounded by that cache. The cost to lookups was not measured. A 1g node with values of 1 MiB peaked at 1,202 MiB |
| A lower bound of the purge time per slot (`PurgeSchedule`), and no candidate rows for permanent tombstones | Not timed |

## What failed or was not built

- A level multiplier of 5 with a smaller base level wrote the same (4.79 against 4.74 GB per pass).
- Switching compression on once the tables are large: RocksDB's Java binding cannot change that option at run time. It has no ribbon filters either.
- Tiered compaction should halve the write amplification. RocksDB's universal style cannot compact one erased range, so it would need our own scheduler.

## At real size

The model hid fixed costs. 18 GB of small JSON values filled a disk of 24 GB, and so did 15.7 GB and 10 GB. Beside 4-7 GB of compressed data it held a log of up to 5.1 GB, which grows in vain
if a round exceeds it, a reserve of 4.7 GB, 4.5 GB of streamed files that were still uncompressed, and the input and output of one compaction from level 0. The manual's sizing now follows that.

The model again, in its last of two or three passes; one run each, on two different machines, so the rates are not comparable across the line:

| Values | Layout | Bytes written per byte | Space over the data, at most | Writes/s |
|---|---|---|---|---|
| Random | Leveled, base level of 96 write buffers, debt at 25% | 13.5 | 2.6 | 77,000 |
| Random | Multiplier 4, base level of 128 | 16.8 | 3.0 | 58,000 |
| Random | Universal compaction, 40% size amplification, not paced | 6.9 | 5.4 | 175,000 |
| Random | All values in blob files | 3.8 | 3.3 | 117,000 |
| JSON | Leveled as in the first row | 4.9 | 1.1 | 62,000 |
| JSON | Universal | 2.8 | 2.0 | 215,000 |
| JSON | All values in blob files; scans at a third of the speed | 3.1 | 1.6 | 98,000 |
| JSON | Leveled, debt at 14% | 4.9 | 0.9 | 33,000 |
| | *The other machine* | | | |
| JSON | Leveled as in the first row | 4.5 | 1.2 | 21,000 |
| JSON | **Base level of 32, debt at 20%** | 4.7 | 1.0 | 29,000 |
| Random | The same | 16.6 | 1.9 | 39,000 |

No layout meets both 5 and 1.5 for small random values. The two that write less take far more space, which sets the machine count, and blob files slow every move.

At real size the level below level 0 still grows far beyond its target, apparently because RocksDB starts no compaction of it while level 0 has the higher score. Tripling the trigger of
level 0 while the debt is high held that level at 2-3 GB, and 10 GB of data then just fitted the disk, at 88,000 writes/s and 3.0 bytes written per byte. That one run came
too late for this release. Also open: RocksDB prefers files with little overlap, so it seems to rewrite the uncompressed streamed ones last.

## Runs of 0.5.0

These runs have the 1,280 MiB of `--memory 2g` and a heap of 512 MiB. Records were streamed, and then overwritten twice at full speed in a scattered order.
Space includes the log. The other figures are of the second pass.

| Data | Space over the data: at the end, and at most | Bytes written per byte | Rate | Resident |
|---|---|---|---|---|
| 50 GB of JSON in values of 32 KiB, on tmpfs | 0.33, 0.64 | 1.4 | 118 MB/s | 2,162 MB |
| 25 GB of those, on a disk | 0.54, 0.85 | 1.4 | 166 MB/s | 2,067 MB |
| 15.7 GB of JSON in values of 560 bytes, on tmpfs | 1.6, 1.7 | 3.3 | 40,000/s | 2,277 MB |
| Such values, a model of 50 GB at 1/32 scale | 0.8, 1.0 | 4.7 | 29,000/s | |
| That model with random bytes | 1.9, 1.9 | 17 | 39,000/s | |
| Random values of 32 KiB, a model of 20 GB at 1/4 scale | 1.5, 2.1 | 2.2 | 284 MB/s | |

| Opening after a kill; on a disk, with an empty page cache | Time |
|---|---|
| 25 GB in values of 32 KiB, with a log of 0.9 GB | 1.2 s |
| 10 GB of small values, with a log of 5.1 GB | 5.6 s |
| The largest log: 8.6 GB with 12 M keys, and the memory of `--memory 8g` | 9.0 s |
