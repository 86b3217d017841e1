# L61: a node voted with records that its metadata did not describe

**Found by** a model tester of the core, with `records/` on a volume of its own. 0.5.0 has it too.

**How it showed.** Two nodes started with each other's volume. Or one booted without its volume, rebuilt, and then got that volume back. Such a node started as intact, with its proof,
and beside a lagging replica it served stale values for all its keys.

**Cause.** An opening compared only positions, so any log that was long enough passed.

**Fix.** Each opening already starts an epoch with a random id in the metadata. It now first writes the recent ids to `records/EPOCHS`, and the next opening compares the two.

| The file | Verdict |
|---|---|
| Ends with the metadata's epoch, or with a later one in which nothing was logged, as after a crash in an opening | Intact |
| Is of another data directory, by a random id that outlives rebuilds | The node does not start. |
| Is missing | The records are corrupt. Kept records of another cluster [can spread](bug-L67-founder-with-leftover-records.md). |
| Anything else | The metadata counts as damaged: the records are kept, and do not vote. A log that is too short is corrupt, as before, unless it is from before a rebuild. |

A mismatch of ids discards nothing, because the same wrong mounts can strike every rack.

**Format.** The metadata's entry gains the id of the directory. 0.4.0 and 0.5.0 ignore it and the file, and drop it at their next opening, so a rollback needs no feature level.

**L66, a regression of the first form of this fix,** found by a model tester of the fixes. That form also refused a node's own volume from before a rebuild. After one boot of all racks without their volumes, no node started,
and the manual's remedy of deleting `metadata/` left no cluster to recover. No release has it. The id of the directory now tells the two cases apart.
CI found a second regression: the readable `EPOCHS` let `BadBlockCheck` take a wholly unreadable log for one bad block. It is no control file now, and `IoErrorTest` passes unchanged.

**T28,** found by the same tester: the deletion of `EPOCHS` under a running node went unnoticed, and cost a rebuild at the next start. The check of each second now writes it again.
`writesTheFileOfEpochsAgainIfItIsDeleted` failed before.

**Limit.** The first opening after an upgrade has nothing to compare. `ring.log` and `tables/` are still bound to each other only by positions.

**Open, from a model's review; neither is reproduced or has a test.**

- If every rack first starts this release without its volume, the volumes have no `EPOCHS` when they return, so each rack moves its only copy to `damaged/`.
- A start with the records but without the metadata gives `EPOCHS` a new directory id. With the metadata back, the node takes its records for another node's. Taking the id from the file would mend that.

**Cost.** Two syncs per start. A node with another node's volume needs an operator.

**Tests.** Four cases of `ForeignRecordsTest` failed before the fix; two of them were then changed to require that the records are kept. The others cover a clone's records, crashes in an opening, and a rollback.
