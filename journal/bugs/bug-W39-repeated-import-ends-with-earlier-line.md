# W39: a repeated import ended with a key's earlier line

**Found by** a model tester of import and restore, in the fix of L75.

**How it showed.** Keys had a far-future timestamp. A file held a value and then a report that was 120 s ahead. Its second import left the value on 100 of 100 keys, and exited with 0.

**Cause.** In the repetition, the value takes the stored report's event time as its date. The comparison with that date did not let the import win a tie.

**Fix.** It wins a tie with a value that a job wrote. A client's `SET` still wins, as L76 requires.

**Test.** `FutureTimestampTest.aRepeatedImportOfAValueAndAFutureReportEndsWithTheReport` failed before the fix. The tester's case passes on real processes.
