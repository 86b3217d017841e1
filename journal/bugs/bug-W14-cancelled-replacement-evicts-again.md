# W14: a replaced node left again after its `cancel`

**Found by** a model tester of the core.

**Symptom.** After a successful `cancel`, a restart of the replacement or a late copy of its request made the old node leave. If that node was DOWN, it was removed.

**Cause.** A cancel left no state.

**Fix.** A replacement inherits the precedence of its predecessor's sets (H18), and the cancel raises the predecessor's. Both nodes go on only while the successor is JOINING and its precedence is not lower.

**Cost.** It needs feature level 4.

**Tests.** `ReplacementTest`: `restartedReplacementRespectsTheCancel`, `lateLeaveRequestDoesNotUndoTheCancel`.
