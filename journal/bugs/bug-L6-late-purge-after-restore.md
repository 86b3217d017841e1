# L6: a late purge message erased the values of a later restore

**Found by** a model tester of delayed messages, on real processes.

**Symptom.** Keys were backed up, deleted, purged and restored into the same cluster. The last step of an earlier purge round then arrived 8 and 19 s late,
and erased 200 of 200 restored values on two replicas. Repair does not notice erasures, so the keys were nil once the third node stopped.

**Cause.** A tombstone pending erasure superseded every lower version without a report history, and a purge erased every record that its header superseded.
Such a tombstone passes every purge fence, on the ground that no lower record can exist again. A restore loads exactly such records. By the code, a late
`PREPARE` step, write-back or repair reply with that tombstone had the same effect.

**Fix.** `MergeRule` lets a tombstone pending erasure replace only the ordinary form of its own write. The first pass has removed and fenced off all older records,
so the tombstone never needed to beat them. The rule also decides what a purge erases, so it covers every path, and an open reservation of a job too.

A lead of the same kind was confirmed in the simulator. After `recover`, a voting copy can have unknown purge bounds, and its rounds labelled their tombstones
so that every fence admitted them. A delayed round stored a tombstone that another round had erased, over a later first report. Rounds now use replicated round 0 there.

**Rejected.** Renewing the range descriptors at the start of a restore outdates purge steps, but not write-backs or repair replies, and changes ownership for a matter of records.

**Cost.** None, and no format changes. A node of an earlier release keeps the bug until it is upgraded.

**Tests.** `RestoreAfterPurgeTest.latePurgeStepsEraseNoRestoredValue`, `VersionedValueTest.aTombstonePendingErasureReplacesNoOlderWrite` and
`PurgeRoundTest.aDelayedRoundOfACopyWithUnknownBoundsStoresNoPurgedTombstone` each failed before the fix. `StorageEngineTest` checks the rule on the real engine.
Its test that such a tombstone in the tables rejects an older value asserted the cause; it now checks the same table path with the tombstone's ordinary form.
