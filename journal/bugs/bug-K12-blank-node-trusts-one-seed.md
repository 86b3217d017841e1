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
`deadSeedsThatAreNoMembersDoNotBlockAJoin` required the unsafe join; its two successors require it within 6 s instead of 33, given a second member or a name.

**Two finds of a model tester of the fixes.** H59: a silent seed was compared with the members as text, so a host name never matched an advertised IP address, and the removed timeout had hidden that. Both sides are now resolved too
(`silentSeedIsRecognizedAsAMemberUnderAnotherSpelling`). And one foreign seed was still trusted if the other seeds were blank.
That is [W28](bug-W28-foreign-seed-beside-blank-seeds.md). The test of H59 fails if the resolution is taken out.

**H65, a regression: names with two records.** A model tester's lead, confirmed on real processes. With three seed names of two A records each, and nodes that listen on one, `init` counted three of six seeds and failed; 0.5.0 succeeded.
A silent address no longer counts if it is a record of the advertised name of a node that answers at another. That node is on no other side of a partition, so at most one side still has a majority.
Nodes that advertise IP addresses give no such evidence, and their names look like three service names that a partition has halved. `init` then still fails, and says to take the silent addresses out.
`ClusterCreationTest.secondRecordsOfTheFoundersAreNoSilentSeeds` failed without the fix.

## Why the rest has no fix without a name

Without a name, a blank node knows only its seeds and their answers. In each row, those are the same in both columns, so the node must do the same in both.

| Answers | Must join | Must not join |
|---|---|---|
| Two members of one cluster, and a silent address that was never a member's | The third seed has moved, or is an outdated DNS record. | Two seeds are foreign, and the right one is cut off. |
| Two members, and blank nodes | A service name lists the members and the new nodes. | The founders list two foreign members. |
| One member, and a silent or blank address of a present or former member | One seed is dead, wiped or retired. | The intended cluster has reused that address. |
| Only members of one cluster, apart from the node itself | Any ordinary join | Every other seed is foreign. |

Waiting in those cases would stop ordinary joins, and the unattended rebuild of a wiped node. Two sets of nodes with seeds of their own likewise see what one complete set sees, so `init` must trust `--expect`.
`--cluster-name`, or a cluster secret for each cluster, supplies the missing fact for a join.

## The name is required since 0.7.0

The argument assumed an optional name. A blank node now exits with 2 without one, unless it listens on loopback, where it reaches no other machine's cluster, or has `--insecure`. The check precedes its first message.
Members still start without a name, with a warning, so that a rolling upgrade needs no second pass. A default name would have been the same in every cluster, and one derived from the cluster secret would change with its rotation.

**Cost.** An unnamed cluster takes no new or wiped node until its members have restarted with a name.

`twoSeedsOfAnotherClusterAreNotTrusted` and `singleSeedOfAnotherClusterIsNotTrusted` were expected to fail, and now pass for such a node, with and without names. Sets with seeds of their own remain [a limit](../limits-of-any-server.md#two-sets-of-nodes-are-each-initialized).
