# L67: a founder voted with the records of an earlier cluster (partly open)

**Found by** a model tester of the fixes.

**How it showed.** A new data directory had a `records/` volume from an earlier cluster. After `init`, all 200 keys of that cluster had values, and spread to the other racks.

**Cause.** Records without metadata are kept for a recovery. A founder votes at once, with whatever its store holds.

**Fix.** Such a node exits with 2 instead of becoming a founder, before it stores an identity, and names the remedy. Erasing the records was rejected, since they may be a cluster's last copy.

**Cost.** `init` fails with its message about a founder that stopped, or with a closed connection if it ran through that node. Only the node's log has the cause. Refusing earlier would need a new field in the discovery's messages.

**Open.** A rebuild erases the records that a node has kept, but a race can spread them first. On real processes, a member restarted with the `records/` of another cluster:

| Build | The member's disk | Runs that spread all 200 keys |
|---|---|---|
| 1f7843c2 without d875b5b3 | Its metadata, and records without `EPOCHS` | 8 of 22 |
| 1f7843c2 | No metadata | 0 of 10 |

A peer's background repair fetched them. The suspected cause, by reading: `LocalCopy.eraseRanges` resets the unknown bounds before the store has deleted the records, so `RecordSource` no longer takes them for salvaged.
They would then pass only where no purge has run. That fits 12 runs in which a member got its own volume from before a purge, and no deleted key returned.
d875b5b3 avoids the race only for a missing `EPOCHS`. No test shows the race yet.

**Tests.** `ClusterCreationTest.nodeWithRecordsButNoMetadataIsNoFounder` failed before the fix. `joinerDropsTheRecordsOfAnotherCluster` and `rejectedFounderThatRestartsUnchangedDropsTheRecordsOfAnotherCluster` pass, and do not reach the race.
