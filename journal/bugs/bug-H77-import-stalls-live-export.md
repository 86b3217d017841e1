# H77: `export | import` from a live cluster copied about 1,024 keys per 3 s

Found by a model tester of import and export. 0.5.0 has it too.

**Cause.** An import waits until a report is 3.1 s old, and its only reading thread did the waiting. That stopped the export through the pipe, so the records after the buffered ones were recent again.

**Fix.** Another thread reads up to 64 MiB ahead, so those records age during the wait. The tester's 30,000 keys of 1.5 KB took 8 s in one run, where 19,328 had taken 56 s.

**Cost.** Up to 64 MiB of the command's heap. Such a pipe is still limited to about 20 MB/s (computed).

**Test.** `ReadAheadStreamTest.anImportReadsItsInputWhileItWaits` timed out before the fix.

**Since 0.7.0.** An import [no longer waits](../jobs-on-proposals.md), so the read-ahead and its test are deleted.
