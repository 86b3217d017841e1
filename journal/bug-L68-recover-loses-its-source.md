# L68: a running `recover` accepts the loss of its only source

**Found by** a model tester of the fix of L60. 0.5.0 has it too. **Open; it was found too late for an attempt.**

**Symptom.** Two racks were wiped, and the third restarted once without its volume during the recovery. The command exited with 0, and all keys were nil, also after the volume was back.

**Cause.** A recovery merges the copies that exist when it ends. A source that answers without a copy looks like one that has deleted it because its own rack has recovered. The simulator shows it with a single request.

**Left to try.** Remember the holders of the first search, and end the recovery if one answers from another process without a copy while its rack has no voter. The command must then stop repeating its request, so that the operator accepts that loss anew.

**Test.** `DiskConfirmationScenarioTest.recoveryWaitsForASourceThatRestartsWithoutItsVolume` is expected to fail.
