# H47: a former receiver did not resume its takeover after a restart

**Found by** a model tester of membership and ownership, in the fix of H9.

**Symptom.** With only the source of a handoff down, a rebooted former receiver began its takeover and restarted. The writes of those ranges then failed until the source returned.

**Cause.** It left a fenced range to the target, which was the dead source. The fence was its own earlier claim.

**Fix.** Only the claim of another node keeps it from claiming again.

The same held for the claim of a node that has since been removed: a model tester's lead, which the simulator confirmed. Only the claim of a present member counts now; `remove` thus ends the wait for a dead claimant.

**Cost.** None.

**Test.** `TakeoverScenarioTest.formerReceiverResumesItsTakeoverAfterARestart` and `claimOfARemovedNodeDoesNotStopTheFormerReceiver` failed before their fixes.
