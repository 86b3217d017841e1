# Commands of 9 KB from thousands of clients ended a proxy or a node

**Found by** a model tester of limits, without a fault. The stress test found the third cause.

**How it showed.** 4,000 clients that pipelined three `MSET`s of 17 values ended a default proxy with `OutOfMemoryError`, and 9,500 a node of 2g. After the first two fixes, 3,900 clients with `MGET`s of 17 keys of 4 KiB still did.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The parser reserved the lengths of the arguments, but their shared array doubled up to 64 KiB. | That array ends at 4 KiB. Later arguments have arrays of their exact size. |
| Each connection had a free unit, and together these doubled the budget. | They take half of the budget's size, or 4 KiB each. |
| When waiters hold the whole budget, the first may exceed it. It then waited again for its reply, at the end of the queue, so the next one exceeded it too, and so on. | It stays first until its command has finished. A surplus that is about to be returned no longer counts as arguments. |

A command on one key now also counts the 32 bytes of each argument after it is parsed. An `HSET` of 500 tiny fields had counted a small part of its heap.

**Failed.** Halving the unit as a whole also halved the step in which pipelines acquire memory, and with it the headroom that they leave. `anyNumberOfGreedyPipelinesLeavesRoomForOneCommand` caught that, so the two sizes are now separate.

**Cost.** An `MSET` beyond 4 KiB allocates an array for each further argument, and saves the copy of its values.

**Tests.** `RequestParserTest.shortArgumentsTakeLittleMoreHeapThanTheirLengths`, `BufferBudgetTest.commandThatHasExceededTheBudgetFinishesBeforeAnotherMay`, and `StressIT`.
