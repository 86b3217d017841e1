# L58: two fences did not survive a `recover` of copies without metadata

**Found by** a model tester of the core's fixes, on real processes. Release 0.5.0 has it too. A model's review of the tests suspected the second case, and the simulator confirmed it.

**Symptom.** All three replicas lost their metadata and were recovered. A snapshot of one, taken before the next purge and restored after it, brought back all 505 deleted keys.

**Cause.** A copy without metadata has unknown purge bounds, which exempt it from being erased as outdated. If no source of the recovery had known bounds, the new owner kept them unknown until its first purge round.

**Fix.** For a range that the node owns, unknown bounds count as those before any purge. Every round makes the bounds of all three owners known, durably, before it erases anything. So an owner with unknown bounds has missed every purge.
The rule reads no new state, so it also covers snapshots that exist already. Resetting the bounds at the end of the recovery would not.

**The second case.** Two replicas lost their metadata, and with it the [reservation fence](bug-L11-backdated-job-writes.md) that the third had missed. After `recover`, the delayed store of an ended job's future report replaced a later `SET`.
A transfer from or to a copy with unknown bounds now raises the fence to cluster time plus the default limit on event times.

That estimate misses a reservation that is further ahead: under a higher limit, or if cluster time stepped back before the recovery. The job's store must then also have been delayed throughout the two restarts and the `recover`.
A fence of infinity would cover that, but it would spread with every move, and slow every `SET` for ever.

The fence needs nothing for data of 0.5.0, whose jobs ran in processes that have all ended before the first job of this release starts. Runs with [timestamps far in the future](bug-L62-L63-report-beside-future-purge.md) cover both fences under wrong clocks and upgrades.

**Cost.** For five minutes after such a recovery, a `SET` or `DEL` on those nodes takes three round trips.

**Tests.** In `SalvagedCopyScenarioTest`, `snapshotFromAfterARecoveryOfThreeSalvagedCopiesRevivesNoPurgedKey` and `theStoreOfAnEndedJobLosesToASetAfterARecoveryOfTheCopiesThatItRead` failed before their fixes.
In 0.6.0, `theStoreOfAnEndedJobLosesToASetAfterAStepBackAndARecoveryOfTheCopiesThatItRead` was expected to fail. Its `SET` comes after the estimate has passed.

**Since 0.7.0** a job's write is a proposal under the revision that it read, so the second case needs no fence, and that test passes. The fence and its estimate remain only below feature level 5.
