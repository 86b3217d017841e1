# A log or tables from before a rebuild voted as intact

**Found by** a model tester who ran the suspects of a code review, on 0.7.0.

**How it showed.** Only `ring.log` of a rebuilt node was replaced by an earlier copy. The node started as intact, and beside a lagging replica 200 of 200 reads were stale. With only `tables/` replaced, 33,800 of 34,000 records stayed outdated, and `status` showed nothing.

**Cause.** `EPOCHS` bound the records' directory to the metadata, but only positions bound the log and the tables to it, and every history has a frame at position 0.

**Fix.** From feature level 6, `EPOCHS` holds the log's salt and a random id from the tables' checkpoint row. An opening compares both before it changes either. A mismatch counts as metadata that does not describe the records, so the node rebuilds, and keeps them for `recover` until then.
A clone takes the id of the tables that it replaces, so the id never changes while a node runs, and no crash can separate it from `EPOCHS`. Tables from before that clone have a lower load count.

**Rejected.**

| Option | Why not |
|---|---|
| RocksDB's own database id | A clone inherits its source's. |
| The salt in the checkpoint row alone | Tables that were never written have no row, which is the reported case. |
| Quarantine the records at a mismatch | If only `EPOCHS` is the foreign part, they may be the last copy. |

**Cost.** One line in `EPOCHS` and 8 bytes in the checkpoint row, in data format 7. Until the level rises, and for tables that were last written before it, nothing is compared.

**What remains.** A snapshot of a whole directory shares both ids with its original. If it is restored, and later only the log of the abandoned original is copied into it, the node votes as intact if that log is long enough. `distrustsALogThatHasDivergedFromACommonSnapshot` is expected to fail. An entry in the log that names each epoch, and moves to the checkpoint row, would close this.

**Tests.** In `ForeignRecordsTest`: `distrustsButKeepsALogOfAnotherHistory`, `distrustsTablesOfAnotherHistory` and `bindsTheRecordsWithoutARestartOnceTheLevelAllowsIt`.
