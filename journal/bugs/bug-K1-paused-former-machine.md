# K1: a paused machine trusted the proof of a volume that had moved

**Found by** the developers, who had documented it as an assumption. **Partly fixed.**

**Symptom.** A volume ran on another machine while the former one was paused with all its clocks. A snapshot on the former machine then matched its proof, and served stale values together with a lagging replica.

**Cause.** The proof lapses by the machine's own clocks. Only a wall clock that contradicted the boot clock made the node ask its peers.

**Fix.** Every start with a proof compares its saved clock offsets with peers in other racks, and votes with one witness only afterwards. If a peer's boot clock has gained over 0.5 s, the ranges that do not vote yet become unproved.
If that peer has rebooted, its wall clock decides. The saved offsets stay unchanged until the marks are durable, so a second restart repeats the check.

**Rejected.** Treating every proof as disputed until a boot clock matches would need `confirm-disk` whenever the only witness has rebooted or was paused.

**What remains.** The witness's machine is paused as long as the former one, to within 1 s. Without a correction, both then read what they would read after a plain restart; with one, what they would read after
a jump of that wall clock. Both must be served with one witness, so no rule can refuse only the pause. `--require-both-witnesses` refuses all of them. In 0.6.0 the check also found nothing if none of the saved machines answered, or only slowly; [that is fixed](../limits-of-any-server.md#a-volume-runs-elsewhere-while-two-machines-are-paused).

**Cost.** One round of datagrams at each start. A machine that was paused between the last samples of its former process and its start needs both witnesses, as after a reboot.
So does a node whose saved peer has moved, in that time, to a machine with a longer uptime (H67, a model tester's lead). That peer's boot clock has gained and its wall clock has not, which is also what a pause shows if the peer's wall clock follows the paused machine.
Only an identity of the boot in the clock reading, a new format, could tell them apart, so the refusal stays and `confirm-disk` ends it. `nodeServesWithOneWitnessThatMovedToAMachineWithALongerUptime` is expected to fail.

**Tests.** `DisputedProofScenarioTest.snapshotServesNoOldValueOnAMachineThatWasPausedWithAllItsClocks` failed before the fix. `snapshotServesNoOldValueAfterItsWitnessWasPausedEquallyLong` is expected to fail.

## Why the default cannot close the rest at a bounded cost

Take two histories, which both end with the processes of racks A and B starting while C is down for good.

- In the first, all three crash, and A and B restart a second later.
- In the second, the machines of A and B pause with all their clocks at the crash. A's volume is confirmed on another machine, and acknowledges a write with C. Then both of those die, the paused machines resume, and A gets a snapshot from the crash.

A and B have the same disks, proofs and clock readings in both, and exchange the same messages. So they serve in both or in neither, however long they wait: the write is only on nodes that never answer.
A safe default must therefore give up one of two things.

| It refuses | Outage |
|---|---|
| The first history: every restart needs both witnesses | Any crash or graceful restart beside a dead replica refuses its keys until that replica returns or an operator confirms the disk. Beside a replica that is being rebuilt, each waits for the other. This is `--require-both-witnesses`. |
| The write of the second: `confirm-disk` fails on another machine | A moved volume, or a new container, waits for the missing replica with no remedy but `recover --accept-data-loss`. |

Neither outage ends by time, and the first follows two ordinary faults, where the stale read needs a moved volume, an operator's confirmation, a restored snapshot and two equal pauses of whole machines. So the default stays.

Two narrower rules were considered and not built. Requiring that the witness's process has not restarted fails if that process is paused with its machine. Binding the proof to one mount of the file system
would notice most moves, but not a snapshot below or inside a mounted file system, and would void the proof at each restart of a pod whose volume is mounted again.
