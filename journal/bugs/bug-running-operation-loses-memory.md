# New commands took the memory that a running operation awaited

**Found by** a model developer, as an expected failure of an earlier release.

**How it showed.** With full buffers, a pipelined command that met an unexpectedly large value got `OVERLOADED`, `NOQUORUM` or `UNCERTAIN`.

**Cause.** Such an operation polls for memory within its deadline, while queued commands are notified and take whatever is freed. A write also lost its priority once its connection held a quarter of the buffers, which the pipeline behind it could cause.

**Fix.** The operation claims the missing bytes, and the new commands of other connections leave that much free. Small ones use the bypass pool meanwhile, and the operation may use what they leave of it. A write keeps its priority up to three quarters, which no pipeline reaches by new commands.

**What remains.** The memory may be held by commands that wait behind this operation, or by the arguments of waiters. The operation then still gets `OVERLOADED` after half of its timeout, and is not applied.
The stress test showed this for six commands each in two of 28 rounds, on a proxy whose clients pipeline updates of large or growing values. Both rounds passed once after the operation got the space of the bypass pool.
A complete fix must take the later commands of that key back from the coordinator and admit them again in order. It is not built, since a mistake there would reorder writes.

**Tests.** `BufferBudgetTest.runningReadGetsFreedMemoryBeforeALaterCommand`, which now makes the claim. `RefusedGrowthTest` is expected to fail for what remains.
