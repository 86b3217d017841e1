# H69: a pipeline that was sent before its replies were read stalled for 4 s (reduced)

**Found by** a model tester of the fixes. The fix of [E9](bug-E9-replies-exhaust-heap.md) had caused it, and no release has it.

**How it showed.** 20 `GET`s of 2 MiB and then 120 `SET`s of 100 kB took 4.2 s instead of 0.3 s.

**Cause.** Padding counts towards a connection's 64 MiB, so the node stopped reading. A timer then freed the padding, but did not resume the connection.

**Fix.** It resumes the connection.

**What remains.** Such a pipeline still waits for that timer, which frees the padding of 16 MiB every 250 ms.
Freeing it at once would copy the replies of every fast reader with a deep pipeline, which cannot be told from a slow one before the timer.

**Tests.** `ReplyWriterTest.connectionIsResumedOnceThePaddingOfItsRepliesIsFreed` fails without the fix. `paddingOfUnreadRepliesNeverStopsAConnection` is expected to fail.
