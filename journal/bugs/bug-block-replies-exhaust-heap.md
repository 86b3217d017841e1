# Blocks of HRANDFIELD ended a proxy

**Found by** a model tester of clients and proxies, without a fault.

**How it showed.** Six blocks of 200 `HRANDFIELD hash -4096 WITHVALUES`, on a hash with one field, ended a proxy with `OutOfMemoryError`.

**Cause.** The limit of 64 KiB on the results of a block measured the records that the commands had read. Their replies were expanded afterwards, all at once. `ReplyWriter` also encoded each nested array in one piece.

**Fix.** `EXEC` counts six bytes for each repeated element, which is the least that it takes in a reply. If those of all commands but the largest exceed the limit, the block gets the documented `ERR` before it runs.
The reply of a block [waits for its memory](bug-shared-reads-exhaust-heap.md), and nested arrays are written in chunks. The 64 KiB for further results are reserved before the block starts, instead of being counted beyond the budget.

**Rejected.** Counting the elements towards the size of the block would refuse a single such command, which has always worked. Formatting each element while it is written would need a pass over all of them to find the largest.

**Cost.** Such a block also gets `ERR` if its key is absent.

**Test.** `BlockResultsTest.repeatedFieldsCount`.
