# L43: a volume that was mounted during a start had its databases opened

**Found by** a model tester of the job and storage fixes.

**How it showed.** In 10 of 30 starts, the process ran a RocksDB recovery on the volume before it exited, without holding its `LOCK`. No damage was found.

**Cause.** The fix of L29 compared the inodes, and opened the directory's descriptor tens of milliseconds later.

**Fix.** They are compared again once that descriptor is open, before a torn tail is truncated, and after `LOCK` is taken. The tester's script then found no change in 60 starts.

**Test.** `DiskFaultTest.opensNoDatabaseOfADirectoryThatTakesThePath`, which failed without the comparison.
