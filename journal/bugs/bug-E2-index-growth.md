# E2: a bulk load by hash tag exhausted the heap of all replicas

**Found by** a model tester of storage, with no fault.

**How it showed.** Nodes of 256m exited with `OutOfMemoryError` at 6.4 M keys, although the log never held more than 0.9 M.

**Cause.** The index frees the cells of keys that have left the log in a sweep, which advanced one hash slot per frame. With large frames, a cycle took millions of keys.

**Fix.** The sweep advances in proportion to the headers of each frame, and completes a cycle per half of the header memory.

**Cost.** About one more sequential pass over the index per half of the log's keys. It was not measured.

**Test.** `ResourceBoundTest.theIndexFollowsTheLogIfALoadVisitsSlotsInTurn`, which failed before the fix.
