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
| Anything else, or no file beside a log | The metadata counts as damaged: the records are kept, and do not vote. A log that is too short is corrupt, as before, unless it is from before a rebuild. |

A mismatch of ids discards nothing, because the same wrong mounts can strike every rack.

**Format.** The metadata's entry gains the id of the directory. 0.4.0 and 0.5.0 ignore it and the file, and drop it at their next opening, so a rollback needs no feature level.

**L66, a regression of the first form of this fix,** found by a model tester of the fixes. That form also refused a node's own volume from before a rebuild. After one boot of all racks without their volumes, no node started,
and the manual's remedy of deleting `metadata/` left no cluster to recover. No release has it. The id of the directory now tells the two cases apart.
CI found a second regression: the readable `EPOCHS` let `BadBlockCheck` take a wholly unreadable log for one bad block. It is no control file now, and `IoErrorTest` passes unchanged.

**T28,** found by the same tester: the deletion of `EPOCHS` under a running node went unnoticed, and cost a rebuild at the next start. The check of each second now writes it again.
`writesTheFileOfEpochsAgainIfItIsDeleted` failed before.

**Limit.** The first opening after an upgrade has nothing to compare. `ring.log` and `tables/` are still bound to each other only by positions.

**Two more regressions,** found by a model's review and then reproduced on three processes. No release has them.

| Trigger | Effect | Fix |
|---|---|---|
| Every rack first starts this release without its volume, which then returns without `EPOCHS`. | Each rack moved its only copy to `damaged/`, and `recover` ended with none of 1,000 keys. | Such records are kept, however long their log is. Quarantining them had only avoided [a race](bug-L67-founder-with-leftover-records.md), which is fixed. |
| A node starts once with its records but without its metadata. | That start gave `EPOCHS` a new directory id, so the node refused its own records when the metadata returned. | Metadata without a directory id takes the one in the file. |

After the fixes `recover` returns all keys in both cases, and a single affected node rebuilds by itself. Two nodes can now share a directory id, if a blank one starts on the other's volume.
If they later swap volumes, they keep those records without voting, instead of refusing to start.
`distrustsRecordsThatOnlyAnEarlierReleaseHasOpened`, `keepsRecordsOfAnEarlierReleaseWhoseLogIsShorterThanTheMetadataKnows` and `keepsItsRecordsAfterOpeningsWithoutItsMetadata` failed before.

**Truncated metadata, a refuted lead.** 24 cases on real processes cut the write-ahead log or the MANIFEST to 0%, 50% or 98%, with the node stopped or running, with or without its restart proof, and with a current or an old `MARKER`.
Every next start was STALE. A running node does not notice the truncation; it has that state in memory. Without a proof, a loss of only the writes since the last `MARKER` is an old disk, which catches up from both witnesses.

**Cost.** Two syncs per start. A node with another node's volume needs an operator.

**Tests.** Four cases of `ForeignRecordsTest` failed before the fix; two of them were then changed to require that the records are kept. The others cover a clone's records, crashes in an opening, and a rollback.
