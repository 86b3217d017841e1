# L30 and L37: a running write took its version although its client had closed the connection

**Found by** a model's reading of the fix of [L26](bug-L25-L26-late-writes-again.md), and confirmed by tests with one data loop. A model tester of clients and requests showed the second gap on processes (L37): after partitions of 2 s, 62 of 480 keys had an older value, and with the fix none.
A write that is admitted at 1.7 s gets a new deadline, and can outlast the client timeout of 2.5 s that the manual recommends. Only the check just before its store protects the client's later writes, and that had gaps.

| Gap | Fix | Test |
|---|---|---|
| The check knew only what the loop had read. After a short pause, or behind unread input, the close was still in the socket. | It asks the kernel for the connection's state (`TCP_INFO`), at most once per millisecond. | `LateCommandTest.runningWriteTakesNoVersionOnceTheCloseIsInTheSocket` |
| Time in the network counted only at admission, and only beyond a request timeout. A partition of 1.6 s and a query of 1.2 s passed both checks. | One rule dates a write for both checks, and counts silences from a third of the timeout. | `timeInAShortPartitionCountsTowardsTheAgeOfAWrite` |
| `RESTOREREPORT` had no such check, and could undo a later `DEL`. | It has one before it chooses its version. | `WaitingRequestTest.restoreWhoseClientHasGivenUpRevivesNoKey` |

**The descriptor.** The JDK has no public way to get a socket's descriptor, so the jar's manifest exports `sun.nio.ch`. A JVM without that export falls back to what the loop has read.
Searching `/proc/self/fd`, as `TcpSockets` does, takes two system calls for every open connection. Netty's native transport would replace the transport of all connections.

**Rejected.** Refusing every write that is older than the request timeout would end long pipelines and large uploads on a healthy cluster.

**Cost.** A system call per millisecond for a connection whose writes are late. No other request pays.

**What remains** needs a close that has not reached the node; see K10 in [bug-K2-K3-K10-client-reordering.md](bug-K2-K3-K10-client-reordering.md).
