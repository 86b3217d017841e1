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
