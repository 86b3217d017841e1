# T1, storage's part: a node whose checkpoints all failed counted as writable

**Found by** a model tester of storage.

**How it showed.** On a file system without free inodes, the node alternated between "is full" and "has space again", and `check-stop` approved a stop in a fifth of the samples.

**Cause.** Free bytes ended the full state, and an empty frame in the log ended any other failure, whatever had failed.

**Fix.** The log, the tables and the metadata each count as failing until a write of their own kind has succeeded. The checkpoint thread repeats a failed checkpoint every second, once enough bytes are free.
That also reopens tables which a failed reopening had left closed; before, only a later checkpoint did.

**Cost.** A full node resumes up to a second later.

**Test.** `FullDiskTest.staysUnwritableUntilACheckpointSucceeds`, without inodes and with read-only tables. Both cases failed before the fix.
