# T17: a table that could not be opened went unreported

**Found by** a model tester of the fixes for 0.6.0. The fix of H5 had caused it, and no release has it.

**How it showed.** With one of 70 tables unreadable for its user, a node started, reported no problem, and `check-stop` approved a stop that failed 70 of 4,000 reads.

**Cause.** With a limit on open files, RocksDB opens most tables on demand. The opening checked only that they exist, and a later failure to open one was an ordinary error.

**Fix.** An opening opens each live file once, and fails with its name. A later failure counts as a failed read: it is logged, and the disk counts as not writable until the file opens. It never counts as corruption.

**Cost.** One `open` per table at a start.

**Test.** `ONE_OF_MANY_TABLES_CANNOT_BE_OPENED` of `IoErrorTest`, which failed before the fix.
