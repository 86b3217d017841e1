# W7: the original exited, and a stale clone stayed

**Found by** a model tester of membership.

**Symptom.** With one replica down, a restarted original exited beside a clone that could not vote. A cut-off original also exited beside a clone that had caught up on half of its ranges. The manual then said to delete the original's directory.

**Cause.** A starting process gave way to any running one, without comparing ranks. A process that voted on any range had the highest rank.

**Fix.** A process with a proved directory asks for the other's rank, and starts unless that one has had all its ranges. A process that never had all its ranges has the new rank `PARTIAL_OWNER`, below a proved owner. Comparing sets of ranges was rejected: they change while the two compare them, so both could exit. An original without a proof cannot be told from a clone and still gives way, so the manual now says to keep the directory until every range has three replicas.

**Cost.** `PARTIAL_OWNER` is a new wire value, sent from feature level 4.

**Tests.** `CloneScenarioTest`: `restartedOriginalDisplacesACloneThatCannotVote`, `cloneThatCaughtUpOnSomeRangesDoesNotEndTheOriginal`.

**Open: an original without its proof.** After a reboot, its peers have seen the clone's later generation, so it is exactly an old copy of the clone's directory. If it went on, it would count as stale and be rebuilt,
which gives up the one copy that it keeps by exiting. Preferring it would also let any old snapshot end a running node that is being rebuilt. The exit loses no write and stays.
`CloneScenarioTest.rebootedOriginalDisplacesACloneThatCannotVote` is expected to fail.
