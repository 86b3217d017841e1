# `confirm-disk --all` missed a replaced node that had returned

**Found by** a model tester on healing.

**How it showed.** A spare was rebuilding a1's ranges when a1 returned from a reboot. Then b1 died. All keys were refused, `status` showed a1 as ready, and `confirm-disk --all` found nothing to confirm. `confirm-disk a1` ended the outage.

**Cause.** a1 had caught up under the claim, so it voted but stayed unproved. The spare therefore declined to withdraw its claim, and said nothing. Only a range that does not vote reported `DISK_UNCONFIRMED`.

**Fix.** The claimant reports that problem for the owner, at the place where it declines. It keeps reporting it until the withdrawal, and `confirm-disk NAME` waits for that, since it used to exit with 0 while keys still failed.

**Rejected.** The owner could report it while one of its witnesses is DOWN. That would model the claimant's decision a second time, and miss a witness that is UP but has lost its disk.

**Cost.** None. A claimant that runs 0.7.0 still reports nothing.

**Test.** `SpareReplacementTest.statusNamesTheRebootedNodeWhoseConfirmationEndsTheOutage`.
