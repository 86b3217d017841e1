# L60: a running `recover` accepted a later loss of other ranges

**Found by** a model tester of the fixes. It was a regression of the fix of H10; 0.5.0 does not have it.

**Symptom.** While one replica group recovered, two nodes of another started without their volumes. The command recovered that group too, which then served stale values.

**Cause.** The command repeats its request for nodes that have restarted. The request named no ranges, so the node took those that were unavailable then.

**Fix.** The command asks for the unavailable ranges when it begins (`PLAN_RECOVER`), and names them in each request (`RECOVER_RANGES`). At each poll it drops those that are available, so it accepts no second loss of a recovered range either.
If other ranges stay unavailable, it fails and says so. Through a node of an earlier release it sends the former request, once. No peer message has changed.

**A second cause.** A node kept a request until its own rack had a voter, even if the range served again and an ordinary takeover had begun. After a further failure it recovered without a new command.
It now drops the request once both other racks have unfenced voters. A recovery that is already copying goes on, and stops if one of its sources loses its records ([L68](bug-L68-recover-loses-its-source.md)).
That fix also covers a range that serves only between two polls of the command, which repeats no request after such a loss.

**Cost.** One more status poll per iteration while accepted ranges are unavailable.

**Tests.** `RecoveryScopeTest` covers the command, and `DiskConfirmationScenarioTest.recoveryLeavesUnavailableRangesAloneThatWereNotAccepted` the node.
`RecoveryScenarioTest.requestEndsOnceTheRangeServesAgain` and `runningRecoveryDoesNotCoverASecondLossOfTheRange` failed before the second fix.
