# One pipeline of updates ended a proxy or a node

**Found by** a model tester of clients and proxies, without a fault.

**How it showed.** After some small `GET`s, a pipeline of 4 MB with 200 `HSET`s or `APPEND`s for each of 20 keys ended a default proxy with `OutOfMemoryError`. Eight such connections ended a node of 2g.

**Cause.** An `Evaluation` kept the state before and after each request until the accept ended, so n updates held n copies of the value. A batch was limited to 16 MiB, but nothing limited the batches.
Each command had reserved only the size that its connection's last reads predicted.

**Fix.** A step keeps its result and no state. A result that has a value of its own calls `KeyRequest.tryReserveResultBytes` during the evaluation.
Without room, the batch ends before that request. It then leads the next batch, and waits for memory as the first request of a batch always has.
Results that share an array count once, since the leader of the batch has reserved it.

The stress test then ended a proxy with blocks of `SETRANGE` and `GET` on values of 8 MiB. An update holds the present value and the new one, and a block also its encoded results, but each reserved one array.
They now reserve two and three for values above 4 KiB. `WireWriter` no longer doubles an array above 1 MiB.

**Rejected.**

- A second budget for evaluations, per loop. It would need its own waiting, and its own argument against deadlock with the client buffers.
- A smaller limit per batch. The number of batches would still multiply it.
- Reserving before the update runs. The size of a result is known only afterwards, so a loop briefly holds one result outside the budget, which it drops if there is no room.

**Cost.** Updates of large values pipeline half as deep. On a proxy, an update of 8 MiB runs nearly alone. No format changes. [The accounting](../memory-accounting.md) has the cost for `GET` and `SET`.

**Tests.** `BatchMemoryTest.noResultRetainsTheValueThatItsUpdateHasProduced`, `eachResultWithItsOwnValueReservesIt`, and `StressIT`.
