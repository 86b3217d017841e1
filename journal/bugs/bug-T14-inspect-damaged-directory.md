# T14: `inspect` listed a damaged directory as if it were complete

**Found by** a model tester of the operator's tools.

**How it showed.** With a truncated log, `inspect` listed a part of the records and exited 0. With a missing log, it created an empty one.

**Cause.** `OfflineReader` skipped the checks of a node's start.

**Fix.** It shares `Databases.checkComplete`, creates no missing part, and repeats a damage report. It lists what is readable, and then exits 1 with the cause. Without the log it lists nothing, since the tables alone may be outdated.

**Cost.** None.

**Tests.** The three `listing` tests of `DiskFaultTest`, which failed before the fix.
