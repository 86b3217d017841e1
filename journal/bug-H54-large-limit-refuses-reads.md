# H54: the limit on large values made `OVERLOADED` frequent (reduced)

**Found by** a model tester of the job and storage fixes. The fix of K18 had caused it, and no release has it.

**How it showed.** Beside 40 connections that read values of 8 MiB, clients pipelined a large `GET` and a `SET` on new connections. Over half of those `GET`s got `OVERLOADED`, and the other readers waited up to 7 s.

**Causes.** Such a read finds its value's size late and cannot start again, so it polls for room for 900 ms. It could exceed the limit only by one value, and then kept the waiters out.
It also waited for memory that those waiters had reserved, while the one operation that they waited for was queued behind it on the same key.

**Fix.** When it asks again, it bypasses the limit and is not counted. While it lacks memory, the waiters of its loop bypass the limit too.

| Build, with `--memory 1g` on a busy host | `GET`s refused | Other reads in 12 s | Slowest |
|---|---|---|---|
| Before the limit, five runs | 4-11% | 323-820 | 1.9-3.4 s |
| With the limit (the tester's three runs) | 54-61% | 182-228 | 5.8-7.4 s |
| Only the first change, four runs | 23-56% | 199-295 | 5.8-7.4 s |
| That, and two values per loop while the window is large | 8%, 47% | 694, 273 | 2.1 s, 9.1 s |
| **Both changes** | 33%, 19% | 405, 560 | 4.0 s, 2.2 s |

**Left.** The refusal is the one that the manual lists for full buffers, but it is still about three times as frequent as before the limit. Queued commands get freed memory before a read that polls.

**Tests.** `OperationWindowTest.readThatGrowsBeyondTheLimitDoesNotStarveTheWaiters` and `onlyAReadThatAsksAgainGrowsBeyondTheLimitOfLargeValues` failed before the first change.
`largeWaitersStartWhileARunningReadWaitsForTheirMemory` needs the second one's method. `BufferBudgetTest.runningReadGetsFreedMemoryBeforeALaterCommand` is expected to fail.
