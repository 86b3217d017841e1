# W4: repair skipped restored records that the node had once held

**Found by** a model tester of delayed messages, on real processes.

**Symptom.** Keys were deleted, purged and partly restored with no restart in between. After `abandon-restore`, one majority had 122 of 4,000 keys and another 2,757.

**Cause.** `ChangeLogServer` remembers the fingerprints of recent local writes, and a hit means that the node has that write or a later one. A purge makes that false, which
is harmless only while the write cannot return. A restore repeats it, so the other replicas moved their cursors past the loaded records without fetching them.

**Fix.** A node forgets its local writes when it records the start of a restore. Every member does that before any loads, and no purge runs until the end.
Clearing the cache at each purge would also work, but would cost storage lookups every 15 s.

**Cost.** One round of lookups for the writes that peers have yet to list.

**Test.** `RestoreAfterPurgeTest.anAbandonmentSpreadsARecordThatTheOtherReplicasOnceHeld` failed before the fix.
