# K1: a paused machine trusted the proof of a volume that had moved

**Found by** the developers, who had documented it as an assumption. **Partly fixed.**

**Symptom.** A volume ran on another machine while the former one was paused with all its clocks. A snapshot on the former machine then matched its proof, and served stale values together with a lagging replica.

**Cause.** The proof lapses by the machine's own clocks. Only a wall clock that contradicted the boot clock made the node ask its peers.

**Fix.** Every start with a proof compares its saved clock offsets with peers in other racks, and votes with one witness only afterwards. If a peer's boot clock has gained over 0.5 s, the ranges that do not vote yet become unproved.
If that peer has rebooted, its wall clock decides. The saved offsets stay unchanged until the marks are durable, so a second restart repeats the check.

**Rejected.** Treating every proof as disputed until a boot clock matches would need `confirm-disk` whenever the only witness has rebooted or was paused.

**What remains.** The witness's machine is paused as long as the former one, to within 1 s. Without a correction, both then read what they would read after a plain restart; with one, what they would read after
a jump of that wall clock. Both must be served with one witness, so no rule can refuse only the pause. `--require-both-witnesses` refuses all of them. The check also finds nothing if none of the up to five saved machines of the witness's rack answers.

**Cost.** One round of datagrams at each start. A machine that was paused between the last samples of its former process and its start needs both witnesses, as after a reboot.

**Tests.** `DisputedProofScenarioTest.snapshotServesNoOldValueOnAMachineThatWasPausedWithAllItsClocks` failed before the fix. `snapshotServesNoOldValueAfterItsWitnessWasPausedEquallyLong` is expected to fail.
