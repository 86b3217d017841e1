# H38: a repeated `cancel` took the predecessor's set

**Found by** a model tester of the fixes.

**Symptom.** `cancel` of a waiting replacement timed out and was repeated. The empty node became NORMAL, and pushed the healthy predecessor to another set.

**Cause.** The second `cancel` saw a LEAVING node, and raised its precedence.

**Fix.** `cancel` is refused for a LEAVING node that owns no range while a NORMAL member holds its sets.

**Cost.** A leaver that has handed off or lost everything cannot take its sets back from such a member.

**Tests.** `ReplacementTest.repeatedCancelOfAWaitingReplacementIsRefused`.
