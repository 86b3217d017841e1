# MGETs of long keys from thousands of clients ended a proxy

**Found by** a model tester who was told only to crash a node or a proxy with valid commands, after the other memory fixes.

**How it showed.** 4,090 clients pipelined `MGET`s of one key of 4,020 bytes, and a default proxy exited with `OutOfMemoryError`. `GET`s of the same keys passed.

**Cause.** Beside its arguments, the command held a copy of the key in the operation that waited to start, and in each finished one. Neither was counted.

**Fix.** A waiting operation above 1 KiB is dropped, and loaded again from the arguments. A result keeps no key above 64 bytes.

**Rejected.** Counting the copies. A connection that waits holds its first operation whatever the budget says, so only dropping it bounds the heap.

**Cost.** An `MGET` copies each value of up to 4 KiB once more if its key exceeds 64 bytes. An `MSET` copies a key and a value again after each wait.

**Test.** `RetainedHeapTest.resultsOfAnMgetRetainNoLongKeys` covers the results. The waiting operation has no test of its own.
