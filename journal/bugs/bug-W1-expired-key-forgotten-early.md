# W1: a read of an expired key had it forgotten within seconds

**Found by** a model tester of versions and time, on real processes with no fault.

**Symptom.** After `SET k new EX 62` and one `GET` after the expiry, an older report revived 300 of 300 keys 35 s later. The manual promises 60 s from the expiry.

**Cause.** The read replaced the value by a tombstone of the same version, and a tombstone's age counted from its version, which is the time of the `SET`.

**Fix.** From feature level 4, that tombstone keeps the expiry, and its age counts from the later of the two times. The log and the tables already had the field. Stores and repair
carry it under a new length code. A permanent tombstone keeps none, so backups do not change.

**Rejected.** A tombstone with the expiry as its timestamp would hide reports and concurrent writes from before the expiry. A list of young tombstones in memory has no bound, and does not survive a restart.

**Cost.** Such tombstones stay up to 60 s longer, as those of unread keys do. Until the last node is upgraded, the bug remains.

**Test.** `ExpiredKeyRetentionTest` failed before the fix. `StorageEngineTest` checks that the engine keeps the expiry.
