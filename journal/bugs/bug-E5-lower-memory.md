# E5: a node exited at every start after `--memory` was lowered

**Found by** a model tester of storage, with no fault.

**How it showed.** With 9 M keys in the log, a start with 512m instead of 3g ended in `OutOfMemoryError`.

**Cause.** The opening indexed the whole old log on the new heap, and doubled its native memory until the headers fitted, before it emptied the log.

**Fix.** If the headers exceed the new memory, `LogDrain` copies the log to the tables without an index, in two passes. The first finds the range erasures.

**Rejected.** Replaying and checkpointing in steps would copy entries whose later range erasure the tables have already applied, and so revive them.

**Cost.** That one start also writes overwritten entries to the tables, and reads the log twice.

**Tests.** `ResourceBoundTest.opensALogWhoseIndexExceedsTheHeap` failed before the fix. `opensALogWhoseKeysExceedTheMemory` checks the new path with erasures and a load.
