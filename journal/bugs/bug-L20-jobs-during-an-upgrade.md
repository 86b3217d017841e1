# L20 and L23: L3 and L7 remained during an upgrade from 0.5.0

Found by a model tester of those fixes. With two nodes on 0.5.0, `restore --match` overwrote 191 of 205,500 concurrent writes (L20), and a paused restore continued after `abandon-restore` (L23).

**Cause.** The nodes do that work, and the commands accepted those of 0.5.0.

**Fix.** `restore --match` and `import` are refused below level 4, and `import` refuses a host of an earlier release. `abandon-restore` refuses to end a restore while a member has no run id.
So an operator has to finish the upgrade first.

**Tests.** In 0.7.0, where the same rule holds below level 5: `ReservationTest.anUpdateIsRefusedAlone`, `ImportCommandTest` and `ClusterRestoreTest.anUpgradeDelaysARestoreOfKeysAndOneOfFormat2`.
