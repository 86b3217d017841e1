# K59, K60, K66 and K69: checks that were weak or missing

**Found by** a model's reading of this journal. None of them hid a bug.

| Row | Gap | Now |
|---|---|---|
| K59 | `TimeChecker` allowed 2.5 s, where the tolerance is 1 s. | It allows 1.1 s. Only a `SET` before a key's first report keeps 2.5 s, since the manual allows it 2.4 s while the time is bounded. |
| K59 | `TOMBSTONES_PURGED` asked the product which tombstones are permanent. | A tombstone may also stay only if some disk has stored a report of its key. |
| | It then allowed a write-time record for every key with a report. | While at most one rack's clocks are wrong, it allows one only if the key or its reservation has been ahead of true time. A date may stay only in a run with timestamps far in the future. |
| K60 | Three bugs of throttled comparisons were kept as bare seeds, which any change of the protocol sends elsewhere. | `ThrottledComparisonTest` has a scenario for each of their two causes, and fails with either fix removed. The seeds still run. |
| | The seeds with an upgrade were split between the formats of 0.4.0 and 0.5.0, which halved the runs from 0.4.0. | Each of them runs from both. |
| K66 | No test reached the race in which appends overwrite entries during the search for a page's end. | `ChangeLogServerTest` runs the appends before each read of the search in turn. It fails without the fix. |
| K69 | No test caught a write-back that carries the highest replicated round of its query. | `DelayedStoreTest` sets the rounds directly, and fails with that mutation. Whole clusters do not reach the case, because a query already rejects a reply from before a purge. |

The rules of K60, K66 and K69 are in `mutations.toml`. The warm-up's fixes for ports and free space, which K69 also lists, already had unit tests. The server's admission, which K59 also lists, is still tested only outside the simulator.
That admission is part of the client port, which runs on real sockets and threads. Simulating it means moving it into the core, which no bug called for.
Its two halves are checked separately. `RandomPipelinesTest` runs seeded pipelines through the real admission, with too little memory, and compares every reply with a model. The simulator refuses and delays reservations, and checks that no refused write applies.

A tester once saw 355 tombstones 95 s after an upgrade. In a rolling upgrade of three processes from 0.5.0, 5,000 were all purged within 86 s of their `DEL`s. A round that a restart aborts waits up to 22 s for the next sweep, so
95 s is no sign of a leak, and the simulator's upgrades check that every tombstone goes.
