# K22: `cancel` waited for a dead joiner

**Found by** a system test in CI.

**Symptom.** A joiner died after it had become NORMAL, but before the former owner had seen it vote on its last ranges. `cancel` of that owner then waited until its timeout.

**Cause.** The command waited until the node had no move at all.

**Fix.** It ends once the node votes on all its ranges and has only blocked outgoing moves. The former owner still keeps those copies until the joiner returns or is removed, which protects them. Publishing NORMAL later would only narrow the window, since the confirmation can always be lost.

**Cost.** None.

**Tests.** `CancelCommandTest`. `FullDiskIT` again kills the joiner without waiting for the handoffs (K54).
