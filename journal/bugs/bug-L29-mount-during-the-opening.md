# L29: a volume that was mounted during a start lost its records

Found by a model tester of the fix of L24. 0.5.0 has it too.

**Symptom.** Three nodes started on empty mount points, and each volume was mounted within the second in which storage opens. Their intact records went to `damaged/`, and 1,000 of 1,000 keys were nil.

**Cause.** The opening read parts of both directories, took the result for corruption, and quarantined by path. A first fix compared inodes between the steps, which only narrowed the race:
RocksDB writes by path, so a creation, flush or compaction could still overwrite the volume's files.

**Fix.** Nothing that matters is written by a path that was only checked before.

| Write | Protection |
|---|---|
| All of RocksDB's, `SYNCED`, `INGESTING`, and a quarantine | They go through an open descriptor of the directory, as `/proc/self/fd/N`. Messages get the real path back. |
| The log, and the truncation of a torn tail | The file is opened first, and the inodes are compared before it is written. |
| `MARKER`, `FORMAT` and `DAMAGE` | The inodes are compared between the temporary file and its rename, which fails after a later mount. |

The subdirectories are now compared from their creation on, so a mount at `records/` is noticed during the opening too. `LEASE`, `RESERVE` and `records/loading/` are still written by path; every start renews them.

**Not chosen.** One descriptor of the root for all paths would miss a mount at `records/`, and put `/proc` into every message. Without `/proc`, RocksDB gets the plain path.

**Cost.** Two more descriptors.

**Tests.** `DiskFaultTest.tablesWriteNothingToADirectoryThatTakesTheirPath` and `writesNoMarkerToADirectoryThatTakesThePath` failed before this fix, and `quarantinesNothingInADirectoryThatTakesThePathDuringTheOpening` before the first.
`FullDiskTest.staysUnwritableUntilACheckpointSucceeds` made the tables read-only by a mount over their directory, which RocksDB no longer sees. It now mounts over two of their files, with the same assertions. Every checkpoint and every reopening for writes still fails; a flush itself now fails only in the case without inodes.
A directory with open files cannot be remounted read-only, so no closer fault exists.

**A link at `records/`** was a related lead: a quarantine moved the link, and the node rebuilt on the root's volume. It is now treated like a mount point. `DiskFaultTest.rebuildsOnTheVolumeThatALinkNames` failed before that.
