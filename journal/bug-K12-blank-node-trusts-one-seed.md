# K12: a blank node trusted the only seed that answered, and `init` ignored silent seeds

**Found by** the developers, who had stated both in the manual of 0.5.0.

**Symptom.** A blank node without `--cluster-name` joined the cluster of one foreign seed once its other seeds had been silent for 30 s.
`init` with too low an `--expect` made a cluster on each side of a partition.

**Cause.** Silence counted as evidence. One foreign seed beside silent right ones looks like one right seed beside outdated ones, for any length of time.

**Fix.** The timeout is gone. Beside silent seeds, a node joins only with a second piece of evidence: the cluster's name, a second member that answers, or a silent
seed among the members. Its log and `status` name the silent seeds and the remedy.

`init` needs answers from more than half of its node's seeds, the node itself included. Nodes that share their seeds therefore found at most one cluster, and the other side joins it after the heal.
It fails after 10 s, since a seed that has just started contacts the node before it answers it.

**Rejected.** Requiring every seed for `init` refuses a service name with one outdated record, with which `PodCluster` creates its cluster. Requiring most seeds for a join blocks on a name with many such records.

**Cost.** A join with one right seed and otherwise only outdated ones waits until `--seeds` is corrected, where it took 30 s. `init` fails with one of two seeds down.

**What remains.** Seed lists that are mostly wrong. Two foreign seeds that answer look like two right ones; refusing them would stop every join while a retired machine is among three seeds.
So does one foreign seed whose cluster has had a member at a silent seed's address, or whose silent neighbours are all of the other address family. Two sets of nodes with seeds of their own have no sign of each other.

**Tests.** `ClusterChoiceTest.onlySeedThatAnswersIsNeverTrustedAlone`, `nodeWithOutdatedSeedsNamesTheRemedy` and `ClusterCreationTest.partitionedSetsWithTheSameSeedsCreateOneCluster` failed before the fix.
`deadSeedsThatAreNoMembersDoNotBlockAJoin` required the unsafe join; its two successors require it within 6 s instead of 33, given a second member or a name. `twoSeedsOfAnotherClusterAreNotTrusted` is expected to fail.

**Two finds of a model tester of the fixes.** H59: a silent seed was compared with the members as text, so a host name never matched an advertised IP address, and the removed timeout had hidden that. Both sides are now resolved too
(`silentSeedIsRecognizedAsAMemberUnderAnotherSpelling`). And one foreign seed is still trusted if the other seeds are blank, since new nodes that list each other beside one member look the same.
That is W28, which a model tester of the membership fixes found. It is open, and `seedOfAnotherClusterIsNotTrustedBesideABlankSeed` is expected to fail.
