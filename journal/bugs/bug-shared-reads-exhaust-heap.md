# Pipelined reads of one hash ended a proxy

**Found by** a model tester of clients and proxies, without a fault.

**How it showed.** 500 `HGETALL`s of a hash of 200 KB, followed by a `GET` and a `SET` of another key, ended a proxy with `OutOfMemoryError`.

**Cause.** The reads shared one query. Each reply was formatted, which copies the hash, and only then counted. A read without room starts again, but not if a later read precedes a write of its key. It then kept its copy beyond the budget.

**Fix.** A read keeps the shared record. Its reply is formatted when it is the next to be written, measured, and kept only if the budget has room.
Otherwise it is dropped, and the command waits for that size as the oldest of its connection. `EXEC` does the same, and is never refused in that wait, since it has been applied.
Formatting now runs in the time slice of its connection, so thousands of `HGET`s of a large hash no longer decode it in one task.

**Rejected.**

- `OVERLOADED` for a read that cannot start again, because waiting helps.
- An estimate of the reply for each command. Estimates were the cause.
- Replies that stream from the encoded hash. They avoid the copy, but need slices in the reply backlog and in the spill file.

**Cost.** A reply that finds no room is formatted twice. `HGET` holds the whole hash until the earlier replies are written. `GET` and `SET` take neither path.

**Test.** `RetainedHeapTest.readsThatShareAValueCopyItOnlyWhenTheirRepliesAreWritten`.
