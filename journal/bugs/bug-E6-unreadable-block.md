# E6: a bad block that gives EIO was never rebuilt

**Found by** a model tester of storage, on btrfs.

**How it showed.** In a table, the block's keys stayed at two readable copies with no sign, and the scrub never got past it. In the log, every start exited.

**Cause.** Only a checksum mismatch counted as corruption. A failed read was an ordinary error, which the readers did not even log.

**Fix.** A failed read now names its file and offset, and `BadBlockCheck` repeats it every second, past the page cache. Meanwhile the disk counts as not writable, so `check-stop` refuses.
Ten failures in a row are corruption, but only while a synced write and a read of another block of that kind of file succeed. An outage of the whole disk, which can strike two racks at once,
discards nothing. A start waits for the same verdict.

**Leads.** An error that RocksDB labels as corruption no longer counts if it quotes an I/O error other than ENOENT. With failing reads and opens of tables at a start, the old code did not
discard records either, so that lead was not confirmed. A failed `stat` of `MARKER`, `FORMAT` or `SYNCED` no longer counts as absence; that has no test.

**Cost.** A block that is unreadable for over 10 s on a disk that otherwise works costs a rebuild.

**Tests.** `IoErrorTest`: `BAD_BLOCK_OF_A_TABLE`, `BAD_BLOCK_OF_THE_LOG` and `UNREADABLE_TABLES_WHILE_RUNNING` failed before the fix. `UNREADABLE_TABLES_AT_A_START` guards against discarding too much.
