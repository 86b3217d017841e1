# H39: SCAN timed out on large values during a handoff

**Found by** a model tester of the fix for [W3](bug-W3-scan-omits-live-key.md), on real processes.

**Symptom.** A scan of 48 values of 8 MiB got `NOQUORUM` during a join, and beside a full disk.

**Cause.** Since W3, a scan reads every key that a pending node may lack, or whose values differ. A page started 32 reads, large ones run one at a time, and the first timeout failed the page.

**Fix.** A page ends before a large value whose turn comes late, and before a read that fails. Only a failure at its first undecided token fails it, so the cursor always advances or reports the error.

**Cost.** Pages of such keys are shorter.

**Test.** `UncertainWriteScanTest.aPageOfSlowLargeValuesEndsEarlyInsteadOfTimingOut` failed before the fix.
