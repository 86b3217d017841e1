# L61: a node voted with records that its metadata did not describe

**Found by** a model tester of the core, with `records/` on a volume of its own. 0.5.0 has it too.

**How it showed.** Two nodes started with each other's volume. Or one booted without its volume, rebuilt, and then got that volume back. Such a node started as intact, with its proof,
and beside a lagging replica it served stale values for all its keys.

**Cause.** An opening compared only positions, so any log that was long enough passed.

**Fix.** Each opening already starts an epoch with a random id in the metadata. It now first writes the recent ids to `records/EPOCHS`, and the next opening compares the two.

| The file | Verdict |
|---|---|
| Ends with the metadata's epoch, or with a later one in which nothing was logged, as after a crash in an opening | Intact |
| Has records of a later epoch | The metadata is damaged; the records are kept, and do not vote. |
| Has only earlier epochs of the metadata, or is missing | The records are corrupt. |
| Shares no epoch | The node does not start. |

The last case is no corruption because the same wrong mounts can strike every rack, and a rebuild would then set all copies aside.

**Format.** The metadata's entry gains a flag that says that the file exists. 0.4.0 and 0.5.0 ignore both, and drop the flag at their next opening, so a rollback needs no feature level.

**Limit.** The first opening after an upgrade has nothing to compare. `ring.log` and `tables/` are still bound to each other only by positions.

**Cost.** Two syncs per start. A node with a foreign volume needs an operator.

**Tests.** Four cases of `ForeignRecordsTest` failed before the fix. The others cover a clone's records, crashes in an opening, and a rollback.
