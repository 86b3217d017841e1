# E1: pooled objects kept the values of dropped commands

**Found by** two model testers, of clients and of the request path. A node of 2g exited with `OutOfMemoryError` on the 7th refused `MSET`, after 16
disconnects, or within 5 s without a quorum; one of 512m did after 20 `MOVED` replies. Each needed an earlier deep pipeline.

**Cause.** Idle objects deep in the pools still referred to the commands of their last use: a `KeyQueue.Batch` to its requests and their buffers, a
`KeyOperation` to its `Request`. Such a command was later reused for a large value and then dropped without being cleared, while the budget got its bytes back.

**Fix.** Both halves, either of which would suffice:

- An idle batch, operation, command or request refers to no other one, and to no connection.
- A command that is redirected, refused, cut off in its upload or abandoned drops its value.

The account of a closed connection also stays charged until its running operations end, because they hold their values until then.

**Cost.** About ten more reference stores per request.

**Tests.** `RetainedHeapTest` ends commands in eight ways and measures the heap after a full collection, over a service that retains every request.
`FinishedRequestTest` checks that the real coordinator retains none.
