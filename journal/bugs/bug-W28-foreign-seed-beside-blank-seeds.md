# W28: blank nodes joined a foreign cluster on the answer of one seed

**Found by** a model tester of the membership fixes.

**Symptom.** Three founders of an unnamed cluster listed two of themselves and one member of another cluster as seeds. All three joined that cluster, without any fault.

**Cause.** One answering member needed a second piece of evidence only beside silent seeds. A blank seed was neither silent nor evidence.

**Fix.** A blank seed counts like a silent one. Beside either, a node joins only with the cluster's name, a second member that answers, or such a seed's address among the members, as that of a wiped node is.
Otherwise it waits, and its log, `status` and `init` give the remedy for both intentions. The node's own answer under another address does not count.

**Cost.** New nodes that list each other and exactly one member wait too, until `--seeds` has only members or a second one. They send and receive the same messages as those founders, so no rule can admit one group and stop the other.
So do two wiped nodes of an unnamed cluster of three that both return at new IP addresses. Any number of blank nodes still join through one member that is their only seed, or through a service name that lists them beside two members.

**Tests.** `ClusterChoiceTest.seedOfAnotherClusterIsNotTrustedBesideABlankSeed` and `foundersWithOneSeedOfAnotherClusterNameTheRemedy` failed without the fix, and the tester's script passes. Four more cases there cover the joins that must still work.
