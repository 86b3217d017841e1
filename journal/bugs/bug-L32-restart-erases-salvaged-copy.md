# L32: a restart during `recover` erased a copy that had lost only its metadata

**Found by** a model developer, from reading the code. The simulator confirmed it; it was not run on real processes.

**Symptom.** One rack had lost its metadata, one had an old disk, and the third had missed a write and rebooted. The first restarted during `recover`, and then erased the only copy of that write.

**Cause.** The node merged the old disk first and inherited its purge bounds, which predate the survivor's purge. Only `LocalCopy.salvagedRanges` said that those bounds understate
the records, and it was in memory. After the restart, the merge of the survivor took the local copy for an outdated one.

**Fix.** The salvaged ranges that the node does not own yet are stored in every batch that stores purge bounds. Earlier releases ignore the key, so it waits for no feature level.
On real processes, two nodes of a mixed cluster wrote the key in a recovery and returned to 0.5.0. Every read was right then, after a purge on 0.5.0, after a second upgrade, and after a snapshot with the key was restored.

**Rejected.** Keeping every copy that has an open claim needs no key, but brings deleted keys back from the node's own old disk.

**Cost.** One more key in each batch of bounds.

**Test.** `OperatorExitScenarioTest.recoverKeepsTheWriteOfACopyWithoutMetadata` failed with the restart, and passed without it.

**L50, a regression of this fix,** found by a model tester of the fixes. The key stays on disk until the bounds next change. A snapshot from that time, restored after a purge, kept its outdated records while it caught up as an owner,
and deleted keys returned. The mark now counts only for ranges that the node does not own; a takeover or handoff discards those copies anyway. `snapshotFromAfterARecoveryRevivesNoPurgedKey` failed before.
