# L69: two schedules acknowledged a write with two of four replicas

**Found by** a model, in `simulate --seed 1000001 --count 20000` at 1f7843c2. **The checker was wrong, and the product is unchanged.**

**How it showed.** Seeds 1001026 and 1006170 failed `P1_DURABLE_WRITE`. In both traces, one rack's entry was "owner O, pending P". O had been removed and still ran, since it had not learned that.
The voting owners of the other two racks, neither with a pending node, stored the write. O and P did not.

**Cause.** Since [T3](bug-T3-removed-owner-counted.md), P1 and `QuorumRule` count that rack once, so the write had two of three replicas. `DurableWriteChecker` still counted O.
It skips an owner that has stopped, so only a removed owner that runs showed the difference.

**Why nothing can miss the write.** Let B and C be the two owners that stored it.

1. A query needs voting owners of two racks, so one of them is in the rack of B or C. That holds whoever votes in the third rack, O included.
2. A takeover of the third rack merges both B and C.
3. O can still grant the range to P without the write. P is then the third replica that has missed a write, as any replica may, and repair delivers it.
4. A handoff by B or C begins after its store, so the snapshot has the write. A takeover of B's rack merges C, and the reverse.
5. The write is on disk in two racks, so it survives the loss of any one node or rack.

None of these steps uses the majority of nodes. They rest on the rule of two racks, which `checkStoredByTwoRacks`, `StaleQuorumChecker` and `LostStoreChecker` check without change.
A removal is final, so O never becomes a replica again.

**Fix.** The checker leaves out the owner beside a pending node if a running member knows of its departure, and it does not hold the write. An owner that holds the write counts as both a replica and a holder, as before.

**Review.** A model tester that had not written the change read it, and advised keeping it. It noted that the sentence in P1 is from the fix of T3, not from 0.5.0.
So P1's count is narrower than in 0.5.0: a removed owner beside its receiver is no longer a current replica.

**Evidence that the check still works.** `P1_DURABLE_WRITE` catches `no-node-majority` at seed 6, `store-without-pending` at seed 3 and `acknowledge-before-sync` at seed 1.
It also catches the new `owner-beside-pending-not-counted`, which extends the exception to every owner, at seed 6. `HandoffScenarioTest` still catches `clone-refuses-handoff`.

**Tests.** `HandoffScenarioTest.writeBesideARemovedRunningOwnerIsReadWithoutOneOfItsTwoHolders` failed with the seeds' message. It now reads the write with B down, after a takeover and after the grant of step 3.
Both seeds pass.
