# The large value of a stale replica failed every prepare

**Found by** a model that read the code of 0.7.0. The simulator shows it; it was not run on real processes.

**How it showed.** One replica had missed the write that replaced a large value, and answered prepares first. An `INCR` repeated its query and prepare until its timeout.

**Cause.** A prepare returns the value, and one reply that it is too large ended the round. The next query was to make room for it, but asked the other two replicas.

**Fix.** The prepare reserves that room itself. Counting the reply as an ordinary refusal would fail again whenever the other disks are slower than the hedge delay.

**Cost.** The request reserves memory for a value that it may not need.

**Test.** `ProposalTest.aLargeValueOfAStaleReplicaFailsNoPrepare`.
