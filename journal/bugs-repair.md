# Bugs found in streaming, repair and purging

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| `SnapshotTransferTest` | After a source lost a range midway, a transfer reported scattered fragments of it as merged, which would have split the descriptors at chunk bounds. | Only the unmerged remainder was validated when the transfer resumed. | Merged but unreported parts are validated too. |
| Random schedules (`REPLICA_CONVERGENCE`) | Repair from one peer, and every full comparison of the node, stopped for ever. | A comparison ended only when no range lacked a cursor. If a range moved meanwhile, its new cursor was pruned, and the session stayed open with nothing left to do. | The comparison tracks its own remaining ranges. |
| Random schedules with a low streaming rate (`MOVES_FINISHED`) | Moves never finished, although the source was sending at its full rate and status showed progress. | Congestion collapse: the source served its queue in order, including requests that had timed out, so beyond some queue length every reply was late. | A request that has waited half the timeout is answered "ask again" and costs nothing. Waiting in a retry no longer counts as progress. |
