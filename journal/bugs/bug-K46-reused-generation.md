# K46: a start from an old disk reused a generation

**Found by** the developers, and stated in the manual.

**Symptom.** A node that started from an old disk while no peer was reachable gossiped a generation that an earlier process had used.

**Cause.** The disk is the only source of the generation at such a start.

**Fix.** The entry that W6 withholds stays withheld until the generation is above the peer's copy. The cut-off process still uses the number in its own log, its status and its message stamps. That cannot be avoided without waiting for a peer or trusting the wall clock, since the same disk gives the same number. Replies, handoffs and heartbeats are matched by the random process id.

**Cost.** As for W6.

**Tests.** `NameConflictTest.reusedGenerationIsRaisedAlthoughDigestsShowNoDifference` and the tests of W6. The withheld entry let the mutation `equal-digests-ignored` survive that test, so `reusedGenerationIsRaisedAlthoughTheFirstPeerHadMissedIt` covers its rule. `cutOffStartFromAnOldDiskHasANewGeneration` shows the rest, and is expected to fail.
