# L13: a file that was deleted under a running node went unnoticed

**Found by** a model tester of storage.

**How it showed.** After `rm records/ring.log`, the node acknowledged writes into the unlinked file for as long as it ran, and `check-stop` counted it. Its directory then held 0 of 1,705 keys.

**Cause.** Everything, the scrub included, used open descriptors. Nothing looked the paths up before the next start.

**Fix.** Every second, `Databases.checkFilesExist` compares the log's path with its open file, looks up the live files of both RocksDB instances, and checks that the metadata has a
write-ahead log, which a clean-up of `*.log` also deletes. Only ENOENT for a file that is still listed afterwards, or another inode, counts as corruption.
The same mistake was in the reopening after a failed write: it accepted metadata without its write-ahead log, and would have created empty tables without `CURRENT`.

A tester then found that `truncate -s 0 ring.log` went unnoticed. The log's size is now checked every second and before each write (`stopsServingWhenTheLogIsTruncated`). A truncation between that check and
its write is left to reads and the scrub. Truncated tables were [fixed later](bug-T26-truncated-table.md).

**Not built.** The node could copy the open log back to its path. That needs as much space as the log, and the likely reason for the deletion is a full disk.

**Cost.** One `stat` per table file and second, and per frame of the log. Deleting the logs of all three replicas now loses their records at once, and not at their next starts.

**Tests.** `DiskFaultTest.stopsServingWhenAnOpenFileIsDeleted`, `stopsServingWhenTheLogIsReplacedByACopy` and `reportsMetadataThatAReopeningLost`. All failed before the fix.
