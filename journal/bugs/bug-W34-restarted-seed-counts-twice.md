# W34: a restart of one foreign seed counted as a second member

**Found by** a model tester of the fix of W28.

**Symptom.** Founders waited beside one foreign seed. It restarted within 3 s, and they all joined its cluster.

**Cause.** The survey counted process ids, and keeps an answer for 3 s.

**Fix.** It counts node ids, which a restart keeps.

**Cost.** None.

**Test.** `ClusterChoiceTest.restartedSeedOfAnotherClusterIsNoSecondMember` failed before the fix.
