# EXEC refused a block whose results were a few bytes

**Found by** a model tester of atomic commands.

**How it showed.** `HLEN`, `HSET`, `HLEN` in a block on a hash above 64 KiB got the error for large results. So did `STRLEN` and `GETRANGE`.

**Cause.** Such a read returned the whole record, and the limit counted that.

**Fix.** It is a `ProjectedRead`, which formats its reply inside the update and returns that if it is smaller than the value.
A function cannot be forwarded, so the home gets a read of the whole record, as before. A block whose records could exceed the limit there stays with its coordinator.

**Rejected.** A wire format for each read. It needs a feature level, and a second implementation of ten commands.

**Cost.** Blocks with several such reads of a large contended value compete instead of sharing the home's proposals. If the value more than doubles between the sender's query and the home's, the block can still get the `ERR`, and is not applied.

**Test.** `BlockResultsTest.smallRepliesOfALargeValueFit`.
