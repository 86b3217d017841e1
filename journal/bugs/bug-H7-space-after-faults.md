# H7: three faults after which a node needed an operator

**Found by** a model tester of storage.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| After corruption on a disk that was 75% full, the rebuild filled the disk for good. | Nothing deleted `damaged/records`. | A node whose disk is full deletes it, and keeps the report. | `FullDiskTest.deletesQuarantinedRecordsWhenTheDiskFills` |
| A full node that restarted after its handoffs never got their space back. | The ranges that await a compaction were only in memory. | The checkpoint row stores them, in a last field that earlier releases ignore. | `SpaceReclaimerTest.compactsRangesThatWereErasedBeforeARestart` |
| If `records/` was a mount point, every start after corruption exited with EBUSY. | A mount point cannot be renamed. | Its contents move to `records/damaged/`. | `FullDiskTest.quarantinesRecordsThatAreOnTheirOwnVolume` |

**Cost.** The damaged files are not available for analysis once the disk has been full. A restart may repeat the compaction of a range.
