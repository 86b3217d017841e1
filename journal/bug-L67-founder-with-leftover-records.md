# L67: a founder voted with the records of an earlier cluster

**Found by** a model tester of the fixes.

**How it showed.** A new data directory had a `records/` volume from an earlier cluster. After `init`, all 200 keys of that cluster had values, and spread to the other racks.

**Cause.** Records without metadata are kept for a recovery. A founder votes at once, with whatever its store holds.

**Fix.** Such a node exits with 2 instead of becoming a founder, before it stores an identity, and names the remedy. Erasing the records was rejected, since they may be a cluster's last copy.

**Cost.** `init` fails with its message about a founder that stopped, or with a closed connection if it ran through that node. Only the node's log has the cause. Refusing earlier would need a new field in the discovery's messages.

**Tests.** `ClusterCreationTest.nodeWithRecordsButNoMetadataIsNoFounder` failed before the fix.

## Kept records spread during their erasure

**Found by** the model that fixed the founder's case. A member restarted with the `records/` of another cluster, and in 8 of 22 runs all 200 keys reached the other racks, through their continuous repair.

**Cause.** Only unknown purge bounds mark kept records, and `RecordSource` sends none with that mark to continuous repair. The mark could end before the records in three ways:

| Case | Fix |
|---|---|
| `LocalCopy.eraseRanges` reset the bounds in memory, and the store deleted the records some syncs later, or failed to. | Unknown bounds are reset only after the deletion has succeeded. |
| It saved the reset bounds before the deletion, so a crash between them left unmarked records. | The same |
| The write of the unknown bounds at the start failed, the node acknowledged the damage, and then crashed. | The start repeats that write, and acknowledges the damage only after it. |

A crash after the deletion leaves an empty copy with unknown bounds. Its range still counts as holding data, so it is erased again before it gets a role. No message or format changes.

**Cost.** One more metadata write per erasure of kept records.

**Tests.** Two cases of `SalvagedCopyErasureTest`, and `SalvagedCopyScenarioTest.continuousRepairFetchesNoSalvagedRecordAfterAFailedFirstWriteAndACrash`, failed before the fix.
On real processes, with up to eight restarts per run, 3 of 3 runs spread the keys before the fix, by their fourth restart. None of 24 restarts did after it.

**Limit.** `recover` merges every kept copy, so it merges another cluster's records if their node has not erased them yet. That node must have no metadata, or the volume no `EPOCHS`; otherwise it does not start.
No test can require otherwise: such a directory has the same form as the node's own after a loss of its metadata, or after a late mount during an upgrade, and `recover` must keep those records.
A cluster id in `EPOCHS` would narrow the case to volumes of earlier releases; it is not built.
