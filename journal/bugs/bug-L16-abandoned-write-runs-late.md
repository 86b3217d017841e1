# L16: a node ran a write whose client had given up, and undid later writes

**Found by** a model tester of clients. One sequential caller of redis-py, with the recommended settings: a `SET` timed out at a paused node, the library closed the
connection and repeated it elsewhere, and a later `SET` or `DEL` succeeded. When the node resumed, 8 of 8 keys got the old value for good. A healed partition did the same.

**Cause.** Input was dated when the node read it, and the end of the stream only meant "answer the rest". The first copy got a version above every later write.

**Fix.** The node computes the earliest time at which a command may have been sent. That is the start of a pause of its data loop, which covers the accept queue; of a
suspension of reading; or of a silence on its connection, during which the network may have held it. A `SET`, `MSET`, `DEL`, `RESTOREREPORT` or `IMPORTRECORD` that may be older than the request
timeout waits while `ClientProbe` reads the socket until it is quiet. If the stream has ended, the write gets `OVERLOADED` and is not applied. Reads and reports run at once.
After a partition the close follows only the acknowledgement of the retransmitted write, so the probe sends that at once; with the usual delayed one, 5 of 8 keys were still undone.

A write whose query was answered before a pause also took its version after it. It now fails if its deadline has passed by then.

**Rejected.** Refusing every such write would fail clients that still wait, and each first write of a pooled connection. Resetting the connections of a cut-off node misses a
partition between only the client and the node.

**Cost.** A `SET` or `DEL` after more than a request timeout of silence on its connection takes 4 ms longer. A script that sends one after such a silence and at once shuts down its
output is refused. Each data loop wakes twice a second.

**What remains.** The close must arrive within a few round trips of the write, and behind no more input than 1 MiB and the socket buffer. A client whose timeout is below the node's, or that repeats a write
without closing the connection, is not covered. See [bug-K2-K3-K10-client-reordering.md](bug-K2-K3-K10-client-reordering.md).

**Tests.** `LateCommandTest.resumedNodeRunsNoWriteWhoseClientHasGivenUp`, `runsNoWriteThatAPartitionHasHeldUntilItsClientGaveUp`; `WaitingRequestTest.writeTakesNoVersionAfterItsDeadline`.
