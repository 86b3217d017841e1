# H6: a disk that filled during a flush blocked storage's threads

**Found by** a model tester of storage.

**How it showed.** The checkpoint thread stayed in RocksDB, the commit thread waited for it, and the node never counted as full. At a start with another `--memory`, the node hung and ignored SIGTERM.

**Cause.** After a background flush has failed with ENOSPC, RocksDB stalls writers until there is space, and returns no error. The opening also insisted on emptying a log of an unsuitable size.

**Fix.** While a write runs, a monitor checks four times a second whether RocksDB has stopped writes after a background error. It then cancels the background work, so the write returns that error.
On a full disk, the opening keeps the log's size.

**Rejected.** With `no_slowdown`, every ordinary slowdown would become a stop, because each refused attempt is charged to the write controller.

**Cost.** One timer per write to RocksDB.

**Tests.** `FullDiskTest.failsAWriteThatWaitsForAFlushWithoutSpace` and `keepsItsLogIfTheMemoryChangesOnAFullDisk`. Both hung before the fix.
