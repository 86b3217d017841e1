# W19: a version from before an upgrade revived a leave

**Found by** a model tester of the fixes.

**Symptom.** A peer started from a snapshot of 0.5.0, and a healthy node took its old LEAVING state from it.

**Cause.** The fix of W6 ordered states by version at feature level 4. Earlier releases reset the version at each start, so theirs are not comparable.

**Fix.** Versions that starts keep begin at 2^20. The first start on this release sets the version to 2^20 times the generation, plus the old version. Two states are ordered by version only if both have such a version, whatever the feature level.

**Cost.** Two or three more bytes per gossiped digest. Earlier releases read them unchanged.

**Tests.** `NodeLifecycleTest.versionFromBeforeAnUpgradeDoesNotReviveALeave`.
