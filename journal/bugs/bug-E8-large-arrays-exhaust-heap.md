# E8: values of 1 MiB took twice their budget of the heap

**Found by** a model, while it measured resident memory for K44. The code is older than 0.6.0.

**How it showed.** A node with `--memory 1536m` was the slowest replica under writes of 1 MiB and then 8 MiB, and exited with `OutOfMemoryError` in 2 of 2 runs. Its heap dump had 250 MB live in a heap of 384 MiB.
One run without the fix of K18 did not exit, but most of its clients had stopped at timeouts.

**Cause.** ZGC gives an array above an eighth of a medium page its own pages of 2 MiB. That bound is 1 MiB in a heap of 384 MiB, and 2 MiB in one of 512 MiB. The full commit queue of 60 MiB thus took 120 MiB.

**Fix.** The commit queue, and the client buffers for a parsed write of one key, count the whole pages. The same load then passed twice.

**Left.** Unsent replies, `MSET` and requests that are still arriving counted only their bytes, which was [E9](bug-E9-replies-exhaust-heap.md).

**Cost.** A node that is behind on such values refuses them up to twice as early.

**Test.** `ResourceBoundTest.fullCommitQueueTakesNoMoreHeapThanItsLimit` measures a real ZGC heap, and failed before the fix.
