# L33: a delayed request of `recover` accepted a later loss

**Found by** a model developer, from reading the code. The simulator confirmed it; it was not run on real processes.

**Symptom.** A request was delayed beyond the end of its recovery. It arrived when the same ranges had lost two racks again, and they were recovered although no operator had accepted that loss.

**Cause.** The request named only ranges, and was valid for ever.

**Fix.** From feature level 4, the receiver asks the sender which ranges it is requesting now (message 172), and recovers only those. A sender requests them for at most 5 s, and the answer has the same timeout.
A lost message or a restart of either side starts nothing, and the command repeats its request every 2 s. Below level 4 the request is trusted as before.

**Left as it is.** A late `REBALANCE` makes a node fill a vacancy of a rack that an operator has rebalanced before. That costs streaming and never a write.

**Cost.** One round trip per member and request.

**Test.** `OperatorExitScenarioTest.lateRequestOfAnEarlierRecoverAcceptsNoFurtherLoss` failed before the fix.
