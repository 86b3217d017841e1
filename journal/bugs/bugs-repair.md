# Bugs found in streaming, repair and purging

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| `SnapshotTransferTest` | After a source lost a range midway, a transfer reported scattered fragments of it as merged, which would have split the descriptors at chunk bounds. | Only the unmerged remainder was validated when the transfer resumed. | Merged but unreported parts are validated too. |
| Random schedules (`REPLICA_CONVERGENCE`) | Repair from one peer, and every full comparison of the node, stopped for ever. | A comparison ended only when no range lacked a cursor. If a range moved meanwhile, its new cursor was pruned, and the session stayed open with nothing left to do. | The comparison tracks its own remaining ranges. |
| Random schedules with a low streaming rate (`MOVES_FINISHED`) | Moves never finished, although the source was sending at its full rate and status showed progress. | Congestion collapse: the source served its queue in order, including requests that had timed out, so beyond some queue length every reply was late. | A request that has waited half the timeout is answered "ask again" and costs nothing. Waiting in a retry no longer counts as progress. |
| Random schedules (seed 2787 at the time) | A `GET` returned a value whose `DEL` had completed. | The design fenced stores but not queries. A query paired an early reply from a replica that had missed the delete with a late reply from one that had purged it. | Query replies carry the floor, and a reply whose horizon is below the other's floor is asked again. |
| A simulated rack restart at 1,000 nodes | 96% of all CPU time was spent ordering transfers. | A transfer waited for earlier ones over the same tokens, recomputed for each of 500 transfers after each completion. | Removed: a takeover already pulls its two witnesses one after the other. |
| The five-year scale scenario | After each replacement, more idle pairs of nodes polled each other over TCP instead of by datagram. | Ranges that got their cursors at different times stayed in separate segments until a write made the cursors equal, and a probe covers only one. | Segments are coalesced to their lowest cursor after a pull. |
| Seeds 3877 and 65550 of 144,000 (`MOVES_FINISHED`) | At 5,000 B/s, moves were still running at the time limit. | A source's throttle served other nodes' background comparisons and transfers in one queue. | Requests carry a priority. Transfers get seven of every eight turns when both wait. |
| Checking whether a backup can rely on cursors; then `PurgeRoundTest` | A live record never reached the other replicas, and their cursors said that it had. | A purge round finished while the fetched record was on its way. The receiver refused it as possibly deleted, and still moved its cursor. | A pull fails if it refuses a record that the bounds at its start admitted. |
| Code review; then `RestoreTest` (`REVIVED_KEY`) | Repeating an interrupted restore brought back keys that clients had deleted. | Only nodes with the restore marker refuse to purge. Three owners lack it if they joined during the interruption, got the last request before the command died, or abandoned the restore first. | The marker holds the purged round of the empty cluster, and a node beyond it refuses the restore. Dropping the records below the purged round instead would lose those that were never loaded. |
| Random schedules (seed 9301106 at c811f29, `REVIVED_KEY`); then `SalvagedCopyScenarioTest` | A purged key returned after one node lost its metadata, although nobody ran `recover`. | Records of a copy with unknown bounds pass every purge fence, so that a recovery keeps them. Continuous repair ignores its peer's role and fetched them too. The copy had missed the delete and the purge, in which a clone had its role; an old disk does the same. | A source with unknown bounds that does not vote drops background requests for those records. Its peers' repair from it stalls until a takeover or recovery. A check in the receiver would leave 0.3.0 peers exposed, and omitting the records would move a cursor past a late report that a recovery keeps. |
