# L17: `recover` missed the only copy in a large rack

**Found by** a model tester of operator tools.

**Symptom.** Two racks lost their disks, and a removal made the surviving owner move into a vacancy. `recover` exited 0, a fifth of that node's keys were absent, and the node discarded them.

**Cause.** A recovery asked only the 16 nearest nodes of each rack. A node whose tokens have changed is not near its old ranges.

**Fix.** Each recovering node asks every member once which ranges it holds (`CopyLocator`), waits for all answers, and adds the holders to its search. Below feature level 4 it asks every member about each range.

`OwnerLocator` also limits its search, to 64 nodes. That cannot lose a copy: a takeover needs both voting witnesses, and an owner that votes contacts its target itself.

**Cost.** A new message type, 51, from feature level 4. One TCP request per pair of recovering node and member. Any dead member now blocks a recovery until it returns or is removed, as it already blocked the start of the command.

**Tests.** `OperatorExitScenarioTest.recoverFindsTheCopyOfANodeThatHasOtherTokensNow`.
