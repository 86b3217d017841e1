# L69: two schedules acknowledge a write with two of four replicas

**Found by** a model, in `simulate --seed 1000001 --count 20000` at 1f7843c2. **Open**, with no fix tried and no test yet.

**How it showed.** Seeds 1001026 and 1006170 fail `P1_DURABLE_WRITE`. In each, a key with a pending receiver was acknowledged when the owners of two other racks had stored it. The runs stop there, so no loss was seen.

**Cause.** Not established. Both writes follow the removal of a node by about a second or less, and in 1006170 that node is the source of the key's handoff.
Since [T3](bug-T3-removed-owner-counted.md), a quorum does not count a removed owner beside its receiver. `DurableWriteChecker.isUndisputedPending` excludes only a removed receiver.
So the checker may count a removed owner that still runs. That must be shown to be safe before the checker changes.
