# H74: pipelines that were sent before their replies were read deadlocked

**Found by** two model testers of clients. One read the case of concurrent pipelines in the code, and the other showed the cases of one pipeline.

**How it showed.** With `--memory 2g` and no fault, redis-py blocked in its write until the node closed the connection, after 6 to 66 s. Its writes were then uncertain.

| Pipelines | Cause | Fix |
|---|---|---|
| 16 at once, with 19 MiB of replies each: 15 failed, and 6 with 0.5.0 | Each got a share of the buffers, and none could free it before it had more. | Slow readers without room queue. The first may grow to half of the buffers, which other pipelines leave free. Those behind it do not count as stalled while the queue advances. |
| The same, after some had been closed | Nothing told a pipeline that other connections had freed memory. | A slow reader tries again every 250 ms. |
| An `MSET` with a large first value, behind unread replies | Its [estimate](bug-H14-H29-refusals-of-large-commands.md) exceeded the share of a pipeline, or the 64 MiB at which a connection stops parsing. | Behind a slow reader's replies, each argument is reserved by itself. A request that has its memory is parsed to its end. |
| An `MGET` of 20 values of 2 MiB, behind unread replies | With [padding](bug-E9-replies-exhaust-heap.md), it exceeded that share. | The first in the queue may grow further while all slow readers fit their exemption. |

The last two were regressions that no release has. The bound on the heap is unchanged, because the first in the queue draws under the same limit as any new connection.

**What remains.** Memory is finite, so a pipeline can still block: if its replies are too large, or a client that reads slowly for long is first in the queue. That now ends in a clear error.
When the node would close the connection as stalled, it refuses the remaining commands with `OVERLOADED`, so that the client finishes its write and reads every result.
Those replies are only counted until they are written. The connection runs nothing more and then closes, since a later command could belong to a refused `MULTI`.

**Also tried.** With only that refusal and the retry, half of ten such pipelines failed. With the queue, 32 of 19 MiB and 4 of 47 MiB are served, within 5.2 s.

**Cost.** A stalled client with waiting input is closed 2 s later, or up to 10 s if it keeps sending. While a slow reader is in the queue, other pipelines can use only half of the slow readers' exemption.

**Tests.** These failed before the fix:

- `StalledClientsTest`: `concurrentPipelinesThatAreSentBeforeTheyAreReadAreServed`, `restOfAPipelineWhoseRepliesExceedTheBuffersIsRefused` and `msetWithALargeFirstValueRunsBehindUnreadReplies`
- `BufferBudgetTest`: `blockedReadersGrowToHalfOfTheBudgetInTurn` and `onlyBlockedReaderMayUseAllThatSlowReadersAreExemptFrom`
- `ReplyWriterTest.slowReaderIsResumedPeriodically`
