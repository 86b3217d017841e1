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

## A recovery merged them

In 0.6.0, `recover` merged every kept copy, also another cluster's records that their node had not erased yet. Such a directory had the same form as the node's own after a loss of its metadata.

**Fix.** From feature level 5, `records/EPOCHS` names the cluster. A member writes that line once it holds no kept records of unknown origin, so a foreign volume never gains the id, however often it restarts.

| Kept records name | Result |
|---|---|
| This cluster | They are merged, as before. |
| Another cluster | The node exits with 2 before it stores an identity. A volume without records loses its id, and is reused. |
| No cluster | The member reports them, and `recover` needs `--accept-unidentified-copies`. Below level 5 that holds for every copy, since a node of 0.6.0 reports nothing. |

**Rejected.** Starting with a foreign copy that recoveries skip. The node would have to erase it before it could own the range, and it may be the other cluster's last copy. A founder, and a node with its own metadata, already refuse such a volume.

**Tests.** Three cases of `RecoveryScenarioTest` and two of `ForeignRecordsTest` cover the rules, and two of `DamagedMetadataIT` the exit codes on real processes.
