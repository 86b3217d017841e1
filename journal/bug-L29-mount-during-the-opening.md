# L29: a volume that was mounted during a start lost its records

Found by a model tester of the fix of L24. 0.5.0 has it too.

**Symptom.** Three nodes started on empty mount points, and each volume was mounted within the second in which storage opens. Their intact records went to `damaged/`, and 1,000 of 1,000 keys were nil.

**Cause.** The opening read parts of both directories, took the result for corruption, and quarantined by path. The first comparison of inodes came only after it.

**Fix.** The opening compares the inodes between its steps, and before it reports damage or discards anything. RocksDB is not closed if its path leads to another directory.

**Left.** This narrows the race and does not end it: RocksDB writes by path, so one that is being created can still overwrite `CURRENT` on the volume. Opening everything through a held directory descriptor would close it.

**Test.** `DiskFaultTest.quarantinesNothingInADirectoryThatTakesThePathDuringTheOpening`. The remaining window has none.
