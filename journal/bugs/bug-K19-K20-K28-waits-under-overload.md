# K19, K20, K28 and K43: requests wait or fail at a node that cannot keep up (open)

**Found by** the project's own measurements; see [restart-latency.md](../restart-latency.md), [fleet-on-real-machines.md](../fleet-on-real-machines.md) and [shared-bottlenecks.md](../shared-bottlenecks.md).
No answer is wrong. These conclusions come from the code and those runs; none was repeated.

## K28: an overloaded node lets commands wait beyond the client's timeout

**Cause.** Waiting behind work that succeeds is free. A client that keeps sending fills its socket, and the node then serves commands on which it has given up.

**Why it stays.** The only remedy is to refuse a command by its age. But a bulk load writes its whole pipeline before it reads, and awaits every reply. It sends the same bytes at the same times as a client with a timeout per command,
so the refusal would fail it on a healthy cluster. That was [H2](bug-H2-H3-waits-and-deadlines.md), and the manual promises the opposite. Much of the backlog is also in the client, where the node cannot date it.
What can be known is used: a wait without a quorum counts, and the late writes of a closed connection are dropped.

**Test.** `LateCommandTest.overloadedNodeRefusesACommandThatHasWaitedBeyondTheTimeout` is expected to fail.

## K20: two nodes cannot carry the load of three

It is K28 after a loss of capacity, wherever the cause is known. The waits of up to 20 s at 4.5 M requests/s were never explained, and need dozens of machines to repeat. The ideas for them are all changes of speed, and were not tried.

## K19 and K43: a link that suddenly becomes slow

**Cause.** A node sheds its slots after about 3 s, and the requests that are already queued for it have no other way out than that link.

**Why it stays.** A detector that acts within the request timeout would also act on a pause of 2 s, which must move nothing, and every change of the map risks [K2](bug-K2-K3-K10-client-reordering.md).
Answering the queued requests with `MOVED` would reorder writes.

**K43** was a contradiction in the manual. The scenarios' "no failed request" holds for the other nodes only, which the page now says.

**Test.** `SlotReporterTest.nodeWithASuddenlySlowLinkGivesUpItsShareWithinTheRequestTimeout` is expected to fail.
