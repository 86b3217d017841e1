# L60: a running `recover` accepted a later loss of other ranges

**Found by** a model tester of the fixes. It was a regression of the fix of H10; 0.5.0 does not have it.

**Symptom.** While one replica group recovered, two nodes of another started without their volumes. The command recovered that group too, which then served stale values.

**Cause.** The command repeats its request for nodes that have restarted. The request named no ranges, so the node took those that were unavailable then.

**Fix.** The command asks for the unavailable ranges when it begins (`PLAN_RECOVER`), and names them in each request (`RECOVER_RANGES`). At each poll it drops those that are available, so it accepts no second loss of a recovered range either.
If other ranges stay unavailable, it fails and says so. Through a node of an earlier release it sends the former request, once. No peer message has changed.

**What remains.** A range that serves only between two polls stays in the set. A node also keeps a request until its rack has a voter, even if an ordinary takeover has begun meanwhile (a lead of the same tester, read but not run).
That rack alone could then recover after a further loss, and the range would serve with the remaining replica, which has every write that was acknowledged since the request.

**Cost.** One more status poll per iteration while accepted ranges are unavailable.

**Tests.** `RecoveryScopeTest` covers the command, and `DiskConfirmationScenarioTest.recoveryLeavesUnavailableRangesAloneThatWereNotAccepted` the node.
