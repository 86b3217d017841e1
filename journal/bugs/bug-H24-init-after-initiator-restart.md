# H24: `init` never finished after a restart of an initiator that is no seed

Found by a model tester of the operator's tools.

**Symptom.** The initiator was killed after it had persisted the genesis record and before any other founder had fetched it. After its restart, `init` through it
said that it belonged to a cluster, and `init` through any other node waited without end.

**Cause.** Invitations lived only in the initiator's memory. Blank founders ask only their seeds for the record.

**Fix.** A restarted founder invites the founders that are not UP and whose founding process is still their latest, for the 90 s that the first
invitations have. Resuming only on a repeated `init` would not help the operator who repeats it through another node, which the manual allows.

**Cost.** After a restart, up to 25 messages every 2 s for 90 s to founders that are down and have never restarted.

**Test.** `ClusterCreationTest.restartedInitiatorThatIsNoSeedInvitesTheFoundersAgain`.

## The repeated command

The cluster was then created, but the repeated `init` that the manual prescribes exited with 1, "already belongs to a cluster": only the first process knew that it was the initiator.
The initiator now stores a mark in the batch of its genesis record, which earlier releases ignore. With that mark and the same `--expect`, the command waits until the nodes serve, and exits with 0.
Answering so at every founder would let all of several concurrent commands succeed. `ClusterCreationTest.initThroughTheRestartedInitiatorIsDone` failed before.
