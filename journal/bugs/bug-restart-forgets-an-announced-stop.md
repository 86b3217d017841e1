# A restart of all running nodes forgot an announced stop

**Found by** a model tester on healing.

**How it showed.** a2 was stopped with SIGTERM, and all other nodes then restarted together. Healing replaced a2 after the ordinary delay instead of an hour.

**Cause.** The announcement is part of the liveness report, which exists only in memory and in gossip.

**Fix.** Each node stores the process ids that have announced their stop, and deletes one when the member has a new process or has departed.

**Rejected.** A flag in the member record would change the gossip format, and a stopping node would have to write it first.

**Cost.** Two small metadata writes on each node per graceful restart of another. The records need feature level 6.

**Test.** `HealingRestraintTest.announcedStopOutlastsARestartOfAllOtherNodes`.
