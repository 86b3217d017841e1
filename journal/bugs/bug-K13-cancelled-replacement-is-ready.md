# K13: a cancelled replacement passed `/ready` without data

**Found by** a model auditor of the promises.

**Symptom.** A replacement that was cancelled while it waited answered 200 as it left.

**Cause.** A LEAVING node has no target ranges, so it voted on all of them.

**Fix.** A LEAVING process becomes ready only if it votes on some range.

**Cost.** None.

**Tests.** `ReplacementTest.replacementThatIsCancelledWhileItWaitsIsNeverReady`.
