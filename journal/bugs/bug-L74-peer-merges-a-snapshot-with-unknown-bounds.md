# L74: a restarting peer merged a restored snapshot with unknown purge bounds

**Found by** a model tester of the core's fixes, on real processes.

**How it showed.** Three copies without metadata were recovered, so all owners had unknown bounds. One got a snapshot before the first purge, and was restored after it.
A second replica restarted before the first had erased its copy. Up to all 1,000 deleted keys returned on every node.

**Cause.** [L58's fix](bug-L58-bounds-after-lost-metadata.md) lets such an owner erase its own copy when it pulls, but until then it serves that copy. Records of a source with unknown bounds pass every purged round,
and a restarting owner accepts a witness that does not vote.

**Fix.** The receiver applies L58's rule too. If it owns the range, and the source is an owner with unknown bounds, the source's records count as read before any purge round. It then refuses the records that it refuses from any other old disk.
The rule is local to one attempt of a transfer, which ends when the source's process or bounds change. No message or format changes.

**Rejected, by reading.**

| Option | Why |
|---|---|
| The source sends round 0 for a range that it owns | A partial copy of an interrupted move can have a purged round from before the recovery, which does not make the recovered owner's bounds known. That copy would refuse live records. The receiver's rule exempts it. |
| The receiver waits until the source has erased its copy | That source pulls only once it reaches both witnesses, so one cut link would keep a healthy owner from voting. |

**Limit.** Both cases need a second damaged rack. A `recover` by a node that does not own the range still merges such a snapshot whole, as it does any copy that has lost its bounds. So does an owner whose own copy is partial.

**Cost.** One lookup per record of such a source.

**Test.** The case with a restarting peer of `SalvagedCopyScenarioTest.snapshotFromAfterARecoveryOfThreeSalvagedCopiesRevivesNoPurgedKey` failed before the fix, with REVIVED_KEY.
The tester's script revived 922 keys before the fix, and none in two runs after it.
