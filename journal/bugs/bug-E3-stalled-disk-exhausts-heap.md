# E3: a stalled disk exhausted the replica's heap

**Found by** a model tester of the request path.

**How it showed.** With its file system frozen, a replica exited with `OutOfMemoryError` within 5 s under writes of 8 MiB, and within 150 s under probes alone.

**Cause.** Batches are acknowledged in order, so a refusal waited in the commit queue too. It counted as 256 bytes, but held a copy of its records. Empty batches, which
senders use as probes, were never refused.

**Fix.** `StoreServer` asks whether the queue is full before it copies anything. If so, it refuses the batch's stores at once and queues nothing. That reply acknowledges no position, so
the sender's window stays closed until storage accepts a later batch or probe. The queue also charges 128 bytes per record for the objects that wait with it. The wire format is unchanged.

Purge steps had the same mistake: each waited for the disk with its tombstones, and the peers' sweepers sent new ones after every timeout. A replica now refuses steps while an earlier one has outlasted
that timeout (`PurgeRoundTest.aReplicaWithAHungDiskStopsQueueingSteps`, which failed before). Repair waits for each write while it holds a permit of its throttle, and so is bounded.

**Rejected.** Merging probes into each sender's last pending batch needs state per sender, and still grows with the number of senders.

**Cost.** The queue holds about a sixth fewer values of 560 bytes. A sender learns up to one probe interval, 50 ms, later that a full queue has room again.

**Tests.** `FlowControlTest.aReplicaWithAHungDiskQueuesNoStoreOrProbeBeyondItsCapacity` and `aStoreThatAFullQueueRefusesIsNotAcknowledged`, for which the simulated disk got a queue capacity.
Both failed before the fix.
