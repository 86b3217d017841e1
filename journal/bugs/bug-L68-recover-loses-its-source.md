# L68: a running `recover` accepted the loss of its only source

**Found by** a model tester of the fix of L60. 0.5.0 has it too.

**Symptom.** Two racks were wiped, and the third restarted once without its volume during the recovery. The command exited with 0, and all keys were nil, also after the volume was back.

**Cause.** A recovery merged the copies that existed when it ended. A source that answered without a copy looked like one that had deleted it because its own rack had recovered.

**Fix.** A request accepts only the losses before it.

- A recovering node remembers which processes have reported a copy since the request. If another process of such a node answers without a copy, or says that it started stale, the node forgets the request and the recovery, as a restart would.
  The range stays unavailable, and the copies stay. A new request starts afresh.
- A node that has lost only its records still reports a copy, hence the second condition. It is a new flag in the range report, sent from level 4.
- A source that restarts twice between two answers counts as lost too ([L77](bug-L77-source-restarts-twice.md)).
- The command does not repeat its request once a node has restarted stale, has restarted twice between two answers, or has restarted with an earlier release. It fails after 10 s without work, and names the node.
  It learns that from a new measure in the health report, which earlier releases skip, and `status` shows as `started_stale`.

**Why it is safe.** The rule only ends a recovery, in the state that a restart leaves. A late or lost reply can at worst end one needlessly, and the command then repeats its request.

**Rejected.** Waiting for the lost copy inside the recovery. If another rack has finished meanwhile, the range serves, so no new request would ever cover it and end the wait.

**What remained** in 0.6.0, until [L78](bug-L78-recovery-source-on-an-old-directory.md) replaced this fix:

- The source loses its records before any recovering node has had its answer. That takes milliseconds after the request, or a cut link. A holder that only the census finds is first asked 4 s after the request.
  Gossip could name the process that ran at the request, but it is often behind just then, because the operator has restarted the wiped nodes.
- Below level 4, the source loses its records and keeps its metadata.

**Cost.** After a stale start of any holder, also one with a partial copy, or two restarts between its answers, the operator must run the command again. What was copied is kept.

**Tests.** `RecoveryScenarioTest.recoveryStopsIfItsSourceRestartsWithoutItsRecords` failed with a stale quorum in all four cases. It also reads every key once the volume is back. It replaces the expected failure in `DiskConfirmationScenarioTest`, which only required that no node votes.
`RecoveryMonitorTest` covers the command.
