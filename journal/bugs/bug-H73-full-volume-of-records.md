# H73: a node did not start if `records/` was a full volume of its own

**Found by** a model tester of the operator's tools. 0.5.0 has it too.

**How it showed.** Another program filled that volume, and the node restarted. Every start exited with 1, and named the data directory, which had tens of GB free. The node could not `leave`.
`status` and the metrics showed the free space of the wrong volume.

**Cause.** `DiskSpace` measured only the file system of the data directory's root, and kept the reserve there. Releasing it freed nothing for the records.

**Fix.** If `records/` is on another device, each of the two volumes is measured and has a reserve. The disk is full if either is, and messages name the one with less free space.
A failed write does not tell which volume is full, so each step releases from both. The log's growth, `status`, `rebalance` and the metrics use the figures of `records/`.

**Cost.** That volume gives up 4 MiB, or the size of a compaction when space is low. The metrics no longer show the root's volume in that layout. Earlier releases ignore `records/RESERVE`.

**Limit.** A volume that is already full at the upgrade has no reserve yet. A separate volume for `metadata/` has none.

**Test.** `FullDiskTest.opensAndResumesWhileEitherOfTwoVolumesIsFull`. Before the fix its case for `records/` timed out while it waited for the reserve. The tester's script exited at the start before the fix, and leaves after it.
