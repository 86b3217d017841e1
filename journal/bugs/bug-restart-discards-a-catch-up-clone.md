# A restart discarded a half-finished catch-up clone

**Found by** a model tester on storage.

**How it showed.** A node with 1.5 times its witness's files free was killed with 60% of a clone staged. After the restart it deleted those files, and compared all keys.

**Cause.** A clone needs 1.2 times its files as free space. A new process, or a new source, tested that again, and the staged files counted as used.

**Fix.** They count as free, because the clone either reuses them or deletes them before it fetches anything.

**Rejected.** Storing that the clone had begun would skip the test also after something else has filled the disk.

**Cost.** One listing of the staging directory per source.

**Test.** `CloneCatchUpTest.stagedFilesCountAsFreeSpaceAfterARestart`.
