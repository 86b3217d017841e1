# H10: `--replace` and `recover` never ended

**Found by** a model tester of membership.

**Symptom.** A replacement waited forever for a predecessor whose disk had hung and which was then switched off. `recover` waited forever after its nodes restarted.

**Cause.** The predecessor's reply disabled its removal, although it had never stored LEAVING. The request to recover is volatile, and was sent once.

**Fix.** The replacement decides by the gossiped state. `recover` repeats its request while ranges are unavailable, every node answers and none recovers.

**Cost.** At first a repeated request also covered ranges that had become unavailable since the command began ([L60](bug-L60-recover-accepts-a-later-loss.md)).

**Tests.** `ReplacementTest.predecessorThatAnsweredWithAFailedDiskIsRemovedOnceItIsDown`, `RecoveryMonitorTest`.
