# K15: two concurrent DELs can both return 1

**Found by** the developers, who had documented it. **Open: a right count needs consensus, and a refusal would do more harm.**

**Cause.** A `DEL` counts the value that its query finds, and stores its tombstone in a later round.

**The count cannot be right without consensus.** A `DEL` whose count is atomic is a test-and-set: two clients could elect a leader with it. No protocol does that and also always ends, with one replica down and unbounded delays
(the impossibility of asynchronous consensus). Reads and writes of a register do always end then, which is why any two replicas serve a key with no failover. Consensus per key would have to include every `SET` and every report,
since a `DEL` that returns 0 can also remove a concurrent `SET`. That adds rounds, a durable promise per key, and retries under contention.

**It can be refused when in doubt, but that is worse.** Each replica could tell what the tombstone replaced, and the `DEL` could answer with a count only if a majority names the record of its query. Of two overlapping deletes, at most
one then returns 1. But the doubt arises only after the tombstone is stored, so the only honest error is `UNCERTAIN`:

- It would answer any `DEL` that overlaps a `SET`, a report or another `DEL` of its key, and both of two deletes that split the two live replicas.
- Without any contention, it would answer a `DEL` whose tombstone reached a replica first through a resent store, a reader's write-back or repair.
- Applications repeat a write after an error, and a repeated `DEL` can [remove a later write](bug-K2-K3-K10-client-reordering.md). So a wrong count, which loses nothing, would turn into a way to lose data.

Finding the doubt before the store needs an announced intent per `DEL` and a read of all others: two more round trips and a second record for every delete, and a crashed coordinator's intent refuses the key until it is timed out.

The deletion itself is linearizable. Only the count is not, and the manual says so.

**Test.** `DelayedStoreTest.onlyOneOfTwoConcurrentDeletesFindsTheValue` is expected to fail.
