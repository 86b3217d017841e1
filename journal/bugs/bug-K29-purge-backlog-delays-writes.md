# K29: while purging is behind, other writes wait behind the throttled ones

**Found by** the developers, who had documented it. **Open; no new attempt was built.**

**Symptom.** Under a sustained load of deletes or short expiries that exceeds the purge rate, those writes are slowed to that rate, and every write of the same data loop waits behind them.

**Why the throttle stays.** Without it the tombstones grow without bound. Three attempts to give purges priority instead [failed](../purge-rate.md#at-the-full-write-rate).

**Why other writes cannot just overtake.** A coordinator sends the stores of all its clients to a replica in shared batches, within one window. Each batch is one request to storage. Replies acknowledge a position in that
window, and the barrier before an erasure relies on the order of a loop's requests. Splitting batches in the replica would break both, and the throttled stores would still fill the window.
The throttle would have to act per client in the coordinator, on a backlog that replicas report. That needs a new field in replies and a second admission queue, which is too much for a delay that loses nothing.

The growth of the log's index, which the same report mentions, is [bounded now](bug-E2-index-growth.md).

**Test.** `ExpiryThrottleTest.aThrottledWriteDelaysNoLongLivedOne` is expected to fail.
