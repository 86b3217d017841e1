# `abandon-restore` waited without output beside a full disk

A lead of a model tester of backups.

**Cause.** Every replica must merge what the others have loaded before the restore may end, and a full disk cannot. The command polled without printing.

**Fix.** It names the nodes that it waits for, and what they need. It still waits, since a record that only some replicas hold could replace a later write, and it continues once there is room.

**Test.** `ClusterRestoreTest.anAbandonmentNamesTheMemberThatItWaitsFor`.
