# L67: a founder voted with the records of an earlier cluster (partly open)

**Found by** a model tester of the fixes.

**How it showed.** A new data directory had a `records/` volume from an earlier cluster. After `init`, all 200 keys of that cluster had values, and spread to the other racks.

**Cause.** Records without metadata are kept for a recovery. A founder votes at once, with whatever its store holds.

**Fix.** Such a node exits with 2 instead of becoming a founder, before it stores an identity, and names the remedy. Erasing the records was rejected, since they may be a cluster's last copy.

**Cost.** `init` fails with its message about a founder that stopped, or with a closed connection if it ran through that node. Only the node's log has the cause. Refusing earlier would need a new field in the discovery's messages.

**Open.** A rebuild merges the records that a node has kept, unless a purge has outdated them. So they still spread if that node is restarted unchanged, or if it joins a cluster.
Without metadata, nothing tells them from the node's own. `EPOCHS` would have to name the cluster; that was found too late to build.

**Test.** `ClusterCreationTest.nodeWithRecordsButNoMetadataIsNoFounder`, which failed before the fix. `joinerDropsTheRecordsOfAnotherCluster` is expected to fail.
