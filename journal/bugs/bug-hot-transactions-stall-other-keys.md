# Transactions on one hot key stalled all other keys

**Found by** a model tester who checked recorded histories, without a fault.

**How it showed.** While 450 connections ran `MULTI`, `INCR`, `EXPIRE`, `EXEC` on one key, reads of other keys took up to 4.9 s on mostly idle CPUs.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Each block had its own proposal, because the results of many could fill the heap. | Results are now reserved, so only a block with `WATCH` needs its own. |
| The window took the wait for the key as overload, and shrank to its minimum. | It measures from the start of the request's batch. |
| Each `EXEC` cost 64 KiB of the window, and each waiting update the size of the value. | The 64 KiB are memory only. Two updates per key count the value, unless it has 1 MiB or more. |
| Other connections queued for the window behind all the blocks. | Updates beyond [the limit of their key](bug-pipelined-updates-are-refused.md) wait in a queue of that key, outside the window. |

**Rejected.** No charge at all for an operation whose key is busy. Keys that stay busy would then send their values outside the window.

**Cost.** A home of 0.7.0 still runs each forwarded block by itself.

**Tests.** `BatchMemoryTest.transactionsWithoutAWatchShareAProposal`, `UpdateLimiterTest`.
