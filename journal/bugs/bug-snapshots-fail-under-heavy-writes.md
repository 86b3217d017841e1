# Under heavy writes every snapshot for a clone failed

**Found by** a model tester on limits.

**How it showed.** A node was wiped while clients saturated the other two, on more keys than memory holds values for. Each source failed three snapshots, and the node was ready after 110 s. With 1.5 M keys it did not vote after 500 s.

**Cause.** A snapshot must end before a checkpoint passes its start, which is within one lap of the log. Its second pass read the *present* record of each key that was written during the first. Those values had left memory, so each was one synchronous read, which is slower than the writes.
The failure showed only after both passes.

**Fix.** The second pass copies the entries themselves, with the sequential reader, and skips those that a later entry of the pass replaces. Each key still gets a state that it had during the snapshot. A snapshot that a checkpoint has overtaken stops at its next file.

**Rejected.** Holding the checkpoint back would make every snapshot succeed, but stall the clients' writes on both remaining replicas.

**Cost.** None. Header updates still need one read each, and a source that copies more slowly than its clients write still falls back to exports.

**Test.** `SnapshotUnderWritesTest` counts the read calls.
