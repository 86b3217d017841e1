# `init` did not finish with a founder of an earlier release

**Found by** a model tester of membership and ownership, as a lead, and confirmed on real processes.

**Symptom.** With two founders of 0.6.0 and one of 0.5.0, `init` through a new one waited for the old one until its timeout. The other two served, and could not return to 0.5.0, although a member still ran it.

**Cause.** A cluster began at the feature level that its initiator supports, which the old founder cannot read. A candidate does not state its level. 0.4.0 did the same to 0.3.0.

**Fix.** The initiator reserves the founders with message 13, which is message 12 under a type that earlier releases drop. After 3 s it also sends 12 to those that it still awaits.
The cluster begins at level 4 if every founder has answered 13, and otherwise at level 2, as one that 0.4.0 has created. The members then raise it to what all support.
Both types run the same idempotent handler, so loss, delay, duplication and restarts change nothing in the reservation. A lost answer can only make the first level too low, for about a second.

**Rejected.** Beginning every cluster at level 2 would put each one through an upgrade. Earlier releases reject an added field in any message of discovery.

**Cost.** `init` takes 3 s longer beside an old founder. A cluster of one release sends the same number of messages as before.

**Tests.** `ClusterCreationTest.founderOfAnEarlierReleaseBecomesAMember` failed before the fix. `clusterOfThisReleaseBeginsAtItsLevel` and `levelRisesAfterAFounderWasMistakenForAnEarlierRelease` cover the other two outcomes.
On real processes, `init` now finishes beside a founder of 0.5.0. The initiator then returned to 0.5.0 with the key `node/initiator` in its metadata, and read all 500 keys.
