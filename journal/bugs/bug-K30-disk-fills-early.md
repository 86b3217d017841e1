# K30: the disk fills far below the data's size (partly open)

**Found by** the benchmarks of 0.5.0, in which 10 GB of small values filled 24 GB, and a restore failed at 86%. A model reproduced both with 8 MiB of storage memory on a disk of 100 MiB.

| Cause | State |
|---|---|
| Received ranges stayed uncompressed while the tables were small, whatever the disk's size. | Fixed: they are compressed unless eight times that bound is free. It doubles the CPU time of receiving on such disks. |
| A full node could fail to compact ranges that it had handed off. | Fixed; see below. |
| Level 0, a compaction's copy and the reserve each take up to 128 write buffers. | Open |
| The log grows to six times its size for keys that are never overwritten. | Open |

**The lost compaction** showed as a timeout of `FullDiskTest.acceptsRecordsAgainAfterRangesAreErased`, and then in 5 of 38 runs of that workload side by side. A checkpoint erased the ranges, and its flush failed for lack of space.
RocksDB later completed that flush by itself. The repeated erasure found no rows, and so reported nothing to compact, and the node stayed full until a restart. It now reports every erased range that has not been compacted.

**Why the rest stays.** No change was tried for 0.6.0. The one [promising run](../large-tables.md#at-real-size) needs confirmation at real size, since the small model hides its effect. A smaller reserve would keep a full node from reclaiming ranges.
Shrinking the log on a filling disk would first copy it into the tables, which needs more space at the worst time. The manual's sizing covers these costs, and a full node refuses writes and loses none.

**Tests.** `FullDiskTest.compressesReceivedRangesOnASmallDisk` and `SpaceReclaimerTest.compactsRangesWhoseErasureWasRepeated` failed before their fixes. `FullDiskTest.overwritesSmallValuesThatTakeHalfOfTheDisk` is expected to fail.
