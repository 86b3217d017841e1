# K12: an unnamed blank node trusts the only seed that answers

Known from the manual of 0.5.0. **Open; no fix has been built.**

**Symptom.** A blank node without `--cluster-name` has a seed of a foreign cluster. If its other seeds are silent for 30 s, it joins that cluster.

**Cause.** The node cannot tell this from a right seed beside outdated ones, in which case `ClusterChoiceTest.deadSeedsThatAreNoMembersDoNotBlockAJoin` requires the join.

**Left to try.** Never trust one seed alone unless the cluster is named. That stops joins with outdated seed lists, so it needs an upgrade step, and that test has to use a name.

**Test.** `ClusterChoiceTest.onlySeedThatAnswersIsNeverTrustedAlone` is expected to fail.
