# H81: fast uploads kept a large command waiting without a reply

**Found by** a model tester of clients, in the fix of H75.

**How it showed.** 16 connections sent `SET`s of 8 MiB at 6 MB/s each. An `MSET` of 56 MiB got no reply until they stopped.

**Cause.** `UploadMonitor` stopped counting any upload as an overtaker after 0.5 s, which admitted further overtakers. An upload of at least 4 MiB/s also counted as progress of the queue, so the waiter was never refused.

**Fix.** Only an upload below that rate stops counting as an overtaker. Beside such slow uploads the waiter gets `OVERLOADED` after 5 s, as in 0.5.0.

**Test.** On real processes, the `MSET` is now served after 2.9 s, and the cases of H74 and H75 still pass. There is no regression test in the repository.

**What remains,** by a reviewer's reading. One slow check ends an upload's count as an overtaker, and its later fast checks still postpone the waiter's refusal. So bursty uploads may bring the wait back.

**Since 0.7.0,** [a temporary file](../slow-clients.md) replaces this mechanism, and nothing of this bug remains.
