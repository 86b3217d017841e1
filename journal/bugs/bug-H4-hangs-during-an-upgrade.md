# H4: four procedures hung during an upgrade

Found by a model tester of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The manual's loop never got past the first 0.4.0 node. | It waited for `/check-stop`, which 0.4.0 answers with 404. | The manual has a loop for upgrades, which on a 404 requires three replicas of every range in `/status`. | `UpgradeIT.loopOfTheManualUpgradesEveryNode` runs that text against both earlier releases. |
| The last old node's `leave` failed requests, and often never ended. | Its peers raised the feature level as soon as it was LEFT, while it still drained and waited for their confirmation. | A departed member blocks the raise while it answers with a lower level. A fixed delay would have to be guessed, and would hold back every cluster that has a departed member. | `FeatureLevelTest.lastOldMemberBlocksTheLevelUntilItHasStoppedAfterItsLeave` |
| A restarted node with a full disk could not leave at level 2. | 0.5.0 replaced the call that reports a full disk by a flag that exists only from level 3. | The call is served again, and used below level 3. | `FeatureLevelTest.restartedMemberWithAFullDiskCanLeaveBeforeTheLevelRises` |
| `--replace` of a running node waited silently. | The request to leave was sent only at level 3. | It is sent at any level, and a wait of 20 s is reported as `MOVE_BLOCKED`. | `ReplacementTest.replacementDuringAnUpgradeProceeds` |

**Since 0.7.0,** a rolling upgrade starts from 0.6.0. The loop's case for a 404 and the call of level 2 are gone, and [these tests](../upgrade-to-level-5.md#old-releases) cover the four cases.

**Cost.** In a cluster with departed members, the level rises one second later, because the poll waits for them.

**Left.** An old node that was removed while it was down, and starts after the level has risen, cannot learn of its removal. It serves nothing, and logs that it must be upgraded.
