# L14: one failed sync during a table load discarded all records

**Found by** a model tester of storage.

**How it showed.** One `fdatasync` of the tables' MANIFEST returned EIO on a joining node. The node reported a missing table, moved all its records to `damaged/`, and rebuilt.

**Cause.** The MANIFEST listed the new table although its sync had failed, and RocksDB's clean-up of the ingestion deleted that table.

**Fix.** `RocksDatabase.ingestFile` keeps a second link, `INGESTING`, until the ingestion has succeeded. An opening that misses a table gives that link the missing name, also after a crash.
The load is repeated as after any failure. Likewise, a missing or damaged file in `loading/` counted as corruption of the tables, and now fails only its load.

**Rejected.** Truncating the MANIFEST to its size before the ingestion could drop a compaction whose inputs are already deleted.

**Cost.** A link and an unlink per ingested file.

**Tests.** The three `FAILED_SYNC_OF_A_LOAD` cases of `IoErrorTest`, and `DiskFaultTest.keepsItsRecordsIfTheFileOfALoadIsDeleted`. All failed before the fix.

**The tester's script.** Its shim waits for a `link` whose target contains `/records/tables/`. Since the fix of L29, RocksDB names the tables through a descriptor, so the script
injects nothing and reports a failed setup. A path that kept that text would follow a mount at `records/`, which is L29. The replacement resolves the target with `realpath` first, and is otherwise
the same: it shows the bug on 0.5.0, and passes on 0.6.0. A model that had not written the change checked it.
