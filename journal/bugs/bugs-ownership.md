# Bugs found in the ownership protocol

| Symptom | Found by | Cause | Fix |
|---|---|---|---|
| A rack had no owner for ever, and `remove` had no member to remove. | Random schedules (seed 1154 at e2f3949) | Claims and entries need no gossip, so a joiner took over a range and died before any survivor knew it as a member. Its owner was neither departed nor reachable. | The target takes over once the owner has been unknown for 30 s. A takeover is always safe, so the timeout affects only cost. |
| An exception on the control loop, repeated after each restart. | Message fuzzing | A decoded term counter near 2^63 was persisted, and the next claim overflowed it. | Decoding rejects counters and sequences above a third of that. |
| The log showed a range being taken over and then its copy being discarded. | Corrupting a real node's files | A batch of log lines was printed in enum order. The data was intact. | Lines follow the order of first occurrence. |
| Five partitions of 2 s aborted 29 handoffs, although the timeout is 5 s. | `joinerThatIsCutOffRepeatedlyResumesItsTransfers` | A lost request for the purge fence took 3 s to time out, and the retry waited 1 s more. I first took the aborts for harmless and the assertion for too strict, but a second assertion showed a pending range being dropped. | The retry interval runs from the start of the attempt. Both assertions stay. |
| A rack had no owner for ever, while status showed every node ready. | Random schedules (seed 94288 at fe18495) | An owner was replaced while cut off, and its co-owners departed or forgot the range, so nobody told it. It became the target again and kept voting under its old entry. | The descriptor exchange also asks the token map's targets of the other racks. |
| `recover` never finished, or took many minutes for a few hundred records. | Random schedules (seed 42858 at fe18495 and 22 others) | It merged all copies at once. A copy with a high purge floor made it erase its own, and an old copy then made it forget that floor, for ever. | Copies are merged one at a time, voting ones first. |
| `P1_DURABLE_WRITE` reported a read whose version only one of its two owners had stored. | Random schedules (seed 3304045 at c8e1dec) | The check was wrong. It learned of records only from writes to a disk, and the other owner was a clone whose snapshot already held the version. Catch-up and the read therefore wrote nothing there. | The check also reads an owner's disk when its vote changes. The count of holders for an acknowledged write is unchanged, so a snapshot adds nothing to a majority. |
| `CLEANUP` reported a record on a node without a role. | Random schedules (seed 2701221 at c8e1dec) | The simulated disk was wrong. After a loss of metadata, a second corruption before the node had started kept half of the records but reported no salvaged range. The storage engine computes those ranges from its records at every opening of a corrupt directory. | The simulated disk reports the ranges until the node acknowledges them. |

One scenario was wrong rather than the system. `leaverStaysWhileItIsPending` cut the range messages between the owner and
the pending leaver, and expected the leaver to stay. The owner could still abort, hand the range to another node and
leave, after which the leaver rightly gave up its role. The scenario now crashes the owner and also asserts the stage.
