# An idle cluster refused pipelined HINCRBYs

**Found by** a model tester of atomic commands, without a fault.

**How it showed.** Of 4,000 pipelined `HINCRBY`s on a hash of 200 KB, up to a third got `OVERLOADED` or `NOQUORUM`.

**Causes and fixes.**

1. The connection estimated the next value from the result, which for `HINCRBY` is the sum. The evaluation now reports the size of the stored value, also for a forwarded update and for one without a change.
2. The updates of a key run in sequence, but thousands were admitted at once, each with a fixed deadline. `UpdateLimiter` now admits 8 per key and loop, and up to 256 once the first has shown the size of the value.
   From then on the limit, at most 1,024, follows the measured wait for the key. The other updates wait in arrival order, before their deadline starts.
3. In a window that had shrunk, the first operation of a key could not grow, although all others waited for it. One operation may now always grow.

**Rejected.**

- Extending the deadline of a write while it waits for its key, as for reads. That deadline keeps a write from undoing the one with which its client has repeated it.
- Counting batches in `KeyQueue.hasBacklog`. That binds only pipelines, and knows nothing before the first evaluation.
- Keeping the decoded hash across the steps of a batch. It would be much faster, but needs a mutable `KeyState`. It remains the way to speed up such pipelines.

**Cost.** A pipeline of more than 8 updates of one key waits for the first of them, and so do its later commands. Each update costs a lookup in a map.

**Tests.** `UpdateLimiterTest`, `OperationWindowTest.oneOperationGrowsInAWindowThatHasShrunk`.
