# K15: two concurrent DELs can both return 1

**Found by** the developers, who had documented it. **Open; no fix was built.**

**Cause.** A `DEL` counts the value that its query finds, and stores its tombstone in a later round.

**Argument.** A `DEL` whose count is atomic is a test-and-set: two clients could elect a leader with it. No protocol does that and also always ends, with one replica down and unbounded delays
(the impossibility of asynchronous consensus). Reads and writes of a register do always end then, which is why any two replicas serve a key with no failover.

A fix therefore gives that up for deletes. It is possible in two ways, neither of them small:

| Option | Price |
|---|---|
| Consensus per key | Every `SET`, and every report, must take part or be ordered against it. That adds rounds, a durable promise per key, and retries under contention. |
| Return 1 only if a majority says that this tombstone replaced the value | Two deletes can split two live replicas, and must then both answer `UNCERTAIN`. The storage engine would have to report what each store replaced. |

The deletion itself is linearizable. Only the count is not, and the manual says so.

**Test.** `DelayedStoreTest.onlyOneOfTwoConcurrentDeletesFindsTheValue` is expected to fail.
