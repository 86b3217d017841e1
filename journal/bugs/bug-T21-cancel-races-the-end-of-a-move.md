# T21: `cancel` was accepted at the end of a move, and had no effect

**Found by** a model developer, from reading the code. The simulator confirmed it for leaves and for joins.

**Symptom.** A node accepted `cancel` and then left all the same, or finished its join and stayed.

**Cause.** A change of the local member shows only once it is durable. During that sync, `cancel` did not see LEFT, and `LifecyclePublisher` did not see the cancel. The later write won, except against LEFT.

**Fix.** `MembershipService` knows the changes that it is saving. `LifecyclePublisher` waits for them and checks again, and `cancel` is refused while LEFT is being saved.
A `cancel` that follows the saving of NORMAL makes the node leave, as asked.

**Cost.** None that shows: the end of a move can wait for one sync.

**Test.** `CancelRaceScenarioTest` cancels at twelve instants before the end of each move. Both cases failed before the fix.
