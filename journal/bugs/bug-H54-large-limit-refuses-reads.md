# H54: the limit on large values made `OVERLOADED` frequent

**Found by** a model tester of the job and storage fixes. The fix of K18 had caused it, and no release has it.

**How it showed.** Beside 40 connections that read values of 8 MiB, clients pipelined a large `GET` and a `SET` on new connections. Over half of those `GET`s got `OVERLOADED`, and the other readers waited up to 7 s.

**Causes.** Such a read finds its value's size late and cannot start again, so it polls for room for 900 ms. It could exceed the limit only by one value, and then kept the waiters out.
It also waited for memory that those waiters had reserved, while the one operation that they waited for was queued behind it on the same key.

**First fix.** When it asks again, it bypasses the limit and is not counted. While it lacks memory, the waiters of its loop bypass the limit too.

| Build, with `--memory 1g` on a busy host | `GET`s refused | Other reads in 12 s | Slowest |
|---|---|---|---|
| Before the limit, five runs | 4-11% | 323-820 | 1.9-3.4 s |
| With the limit (the tester's three runs) | 54-61% | 182-228 | 5.8-7.4 s |
| Only the first change, four runs | 23-56% | 199-295 | 5.8-7.4 s |
| That, and two values per loop while the window is large | 8%, 47% | 694, 273 | 2.1 s, 9.1 s |
| **Both changes** | 33%, 19% | 405, 560 | 4.0 s, 2.2 s |

**Second fix.** Such a read polls at the head of its key's queue, so the operations behind it, which hold the memory, wait too. It now rarely has to:

- Only commands on one key have an order. So a read starts again unless it, or a later read of its connection, precedes a write of the same key. Before, any later write prevented that.
- While commands wait for the buffers, a connection that has read fewer than 16 values starts a write only after its earlier operations. That write then prevents no restart.

| Pipeline, at a load average of 90 to 150 | Build | `GET`s refused | Other reads in 12 s |
|---|---|---|---|
| `GET`, and a `SET` of another key | Second fix, three runs | 0 of 1,864 | 991-1,977 |
| `GET`, and a write of its key | 0.5.0, two runs | 12%, 18% | 403, 356 |
| | Only the first rule | 26%, 29% | 252, 277 |
| | Both rules | 0 of 966 | 735, 1,806 |

Giving a polling read the freed memory first was not built: twelve such clients would keep the queue from moving.

**Cost.** Under that shortage, up to 16 more round trips per connection.

**Left.** A connection that has read 16 small values can still be refused its first large one, if a write of that key follows. That is the refusal that the manual lists, and under this load it is about twice as likely as in 0.5.0.

**Tests.** `OperationWindowTest.readThatGrowsBeyondTheLimitDoesNotStarveTheWaiters` and `onlyAReadThatAsksAgainGrowsBeyondTheLimitOfLargeValues` failed before the first fix, and `largeWaitersStartWhileARunningReadWaitsForTheirMemory` fails without its bypass.
In `ConnectionLimitsTest`, `readWithoutRoomStartsAgainDespiteALaterWriteOfAnotherKey` and `firstReadStartsAgainAheadOfAWriteOfItsKeyWhileCommandsWaitForRoom` failed before the second.
`readWithoutRoomStartsNoLaterReadAgainThatAWriteFollows` and `writeThatFailsBehindARestartedReadLeavesTheQueue` fail without the checks that keep it safe. `BufferBudgetTest.runningReadGetsFreedMemoryBeforeALaterCommand` is expected to fail.
