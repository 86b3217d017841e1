# W9: a repeated RESTOREREPORT with EX returned 0

**Found by** a model tester of versions and time, on real processes with no fault.

**Symptom.** The second `RESTOREREPORT k T v EX 3600` returned 0, although the key held that report.

**Cause.** The reply compared expiries. A relative one is computed at each arrival, and the key rightly keeps the earliest.

**Fix.** The reply is also 1 if the key holds the same value under the chosen version, which hashes the stated expiry. It costs nothing.

**Test.** `ReportTest.aRepeatedRestoreWithARelativeExpirySucceedsAndKeepsTheExpiry` failed before the fix.
