# H19 and K23: interrupted restores, slow disks and failed commits

A model tester of backups showed the first three. An earlier model audit had noted the first and the last as K23.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After two restarts, the loaded ranges of an interrupted restore gave `NOTREADY`. | Loaded ranges were only in memory. | The marker stores them. An erasure or corruption removes them first. | `RestoreTest.loadedRangesStayReadableThroughRestarts`, `aRangeThatWasErasedIsNoLongerLoadedAfterARestart` |
| On slow disks `--match` failed with "no progress". | Progress counted per MiB, which can be 24,000 keys of several synced writes each. | Each step of a key counts, and batches have at most 1,024 keys. | `EndedJobTest.aJobOnSlowDisksShowsProgressEverySecond` |
| The files of a backup whose manifest upload failed stayed through 14 backups. | Only `prune` cancelled a committing backup, once it preceded all kept ones. | The next `create` cancels it after its own commit. Cancelling earlier could void a manifest that has just let a pruning delete its predecessors. | `PrunerTest.aBackupThatFailedInItsCommitIsDiscardedAfterTheNextOne` |
| New nodes that took over loaded ranges purged, and the restore could never be repeated. | A source passed its marker on only with unloaded ranges. | From level 4 it always does. Such a marker suspends purging, and refuses no read. | `RestoreTest.anInterruptedRestoreCanBeRepeatedAfterNewNodesHaveTakenOverItsLoadedRanges` |

Counting a range with a higher purged round as loaded would need no format, but is wrong for a range whose three owners the first request never reached.

The cost is one metadata write per loaded range, and an optional `RestoreStatus` in the reply to `DESCRIBE`.
