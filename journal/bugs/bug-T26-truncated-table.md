# T26: `check-stop` said "Safe" beside a truncated table

**Found by** a model tester, once, as a lead. The model that fixed it reproduced it on three processes.

**How it showed.** With half of a table cut off under a running node, or half of a blob file also before its start, `check-stop` approved the stop of another replica.
The first read of the lost part then began a rebuild, and every key was refused until the stopped node was back. No answer was wrong.

**Cause.** The check of each second only looked the live files up. At an opening, RocksDB compares the sizes of tables, but not of blob files.

**Fix.** `LiveFileCheck` also requires each table and blob file to end with the magic number of its footer. It reads that at an opening, for a new file, and when a file's size or modification time changes.
As for a deleted file, the node discards nothing until the reopening has found the same.

**Rejected.** RocksDB's own list of sizes has blob files only in a debugging text. That holds two keys of every table, and is built under the database's mutex.

**Limit.** A damaged block within a complete file is found only by a read or the scrub, so `check-stop` cannot know it. Reading all tables would take many minutes per check, and a block can fail right after it.

**Cost.** One read of 8 bytes per table at a start, and per new table.

**Tests.** `DiskFaultTest.stopsServingWhenATableIsTruncated`, and the blob case of `reportsATruncatedTableAtTheOpening`, failed before the fix.

**On real processes.** 18 runs after the fix truncated, deleted, zeroed or flipped a bit of one table or blob file, before a start or under the running node. Each then made reads, a `SCAN`, a backup, a lagging replica's catch-up or a handoff depend on that node.
No answer was wrong, each backup failed or restored every key, and all replicas ended with the right number of values. `check-stop` said "Safe" only after a rebuild, or beside a flipped bit that nothing had read.
In six runs another replica was stopped for over 30 s beside the rebuild, and then needed `confirm-disk`, as the README says.
