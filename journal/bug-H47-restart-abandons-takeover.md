# H47: a former receiver did not resume its takeover after a restart

**Found by** a model tester of membership and ownership, in the fix of H9.

**Symptom.** With only the source of a handoff down, a rebooted former receiver began its takeover and restarted. The writes of those ranges then failed until the source returned.

**Cause.** It left a fenced range to the target, which was the dead source. The fence was its own earlier claim.

**Fix.** Only the claim of another node keeps it from claiming again.

**Cost.** None.

**Test.** `TakeoverScenarioTest.formerReceiverResumesItsTakeoverAfterARestart` failed before the fix.
