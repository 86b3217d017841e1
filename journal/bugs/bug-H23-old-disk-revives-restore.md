# H23: an old disk revived a finished restore

Found by a model tester of the operator's tools. A node returned to a snapshot from during a restore, and refused reads for good. A peer copied its marker at the next restart, and all reads failed.

**Cause.** Only the command's last request cleared a marker, and a transfer adopted that of any source.

**Fix.** Restores are numbered. A node stores the number of the last one that has ended, and from level 4 sends it with each description. A marker up to that number is dropped, and never adopted.
The backup's id would not do, since a restore of one backup can begin again after a failed verification. A marker that 0.5.0 wrote has no number, and still needs `abandon-restore`.

**Test.** `RestoreTest.anOldDiskDoesNotReviveAFinishedRestore`.
