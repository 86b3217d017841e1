# T27: `status` advised the restart of a removed member

**Found by** a model tester of membership and ownership, as a lead. The simulator confirmed it; it was not run on real processes.

**Symptom.** A node had rebooted while a removed member was being rebuilt. `DISK_UNCONFIRMED` and the blocked move said that it waited for that member, and to restart it.

**Cause.** The text named the owner in the range's descriptor, which changes only when the takeover ends.

**Fix.** For a departed witness, both say so. The problem gives `confirm-disk`, and `recover` for a disk that must not be confirmed.

**Cost.** None.

**Tests.** `DiskConfirmationScenarioTest.problemsDoNotAdviseTheRestartOfARemovedWitness` failed before the fix. `recoverEndsTheWaitOfAnUnprovedNodeForARemovedWitness` runs the second remedy.
