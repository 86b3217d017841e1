# H5: table and blob files used up the descriptors

**Found by** a model tester of storage, with no fault.

**How it showed.** Under a limit of 1,024, all replicas kept their 1,350 blob files open, and values became unreadable.

**Cause.** RocksDB's `max_open_files` was unlimited.

**Fix.** It is an eighth of the process's limit. With any limit RocksDB opens most tables only on demand, so the opening itself checks that all listed files exist.

**Cost.** Reads find most tables through RocksDB's table cache, which was not measured. Damage to the footer of a table may be found by its first read or the scrub, instead of at the start.

**Test.** `ResourceBoundTest.keepsFewFilesOpenUnderALowLimit`, which failed before the fix.
