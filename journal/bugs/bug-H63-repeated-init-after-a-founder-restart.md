# H63: a repeated `init` failed for good on a healthy cluster

**Found by** a model tester of the operator's tools.

**Symptom.** One founder restarted before it had confirmed the new cluster, and rebuilt. Every further `init` through the creating node still exited with 1, and named that founder.

**Cause.** The initiator never forgot a failed founder.

**Fix.** While it has any, `init` first polls the members, and forgets those that vote on their ranges or have departed.

**Rejected.** Reporting the failure once would let the next `init` succeed beside a dead founder, or wait without advice for two racks that need `recover`.

**Cost.** One status poll per repetition in that state.

**Test.** `ClusterCreationTest.founderThatRestartedFirstIsNamedAndRebuilds` required the error on the healthy cluster. It now requires it twice during the rebuild and success afterwards, and failed before the fix.
