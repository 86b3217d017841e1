# H61: several slow readers delay other clients' large commands

**Found by** a model's reading of the fix of [H29](bug-H14-H29-refusals-of-large-commands.md), and confirmed on processes: beside four readers of 44 MiB at 640 KB/s, with buffers of 96 MiB, no other such `MGET` was answered in 20 s. Small commands pass.

**Cause.** Slow readers are exempt from the client buffers only up to the size of those. A node learns that a client is slow after it has built the reply, and then holds it until it is read.

| Remedy | Why not |
|---|---|
| A larger exemption | Any bound is reached by one more reader, and the present one already allows half of the heap; see [E9](bug-E9-replies-exhaust-heap.md). |
| Close the slowest reader, as Redis's output buffer limit does | It turns a delay into a failure, and leaves the reader's pipelined writes uncertain. The manual promises to close only a client that stalls. |
| Drop the unsent values and read them again | A value that is partly sent cannot be replaced, and a later one could show a write that follows in the pipeline. |
| Move unsent replies to a file | This would fix it. It needs a disk budget, its own threads and a rule for a full disk, and was not built. |

**Test.** `ConnectionLimitsTest.twoUnreadRepliesLeaveRoomForALargeValue` is expected to fail.

**Since 0.7.0,** [a temporary file](../slow-clients.md) replaces this mechanism, and nothing of this bug remains.
