# H52: the manual's undo of a replacement failed

**Found by** a model tester of membership and ownership.

**Symptom.** `cancel` of the old node returned only when the new one had joined with other tokens. The second `cancel` then failed, and the rejected machine stayed a member.

**Cause.** The new node lost its token sets to the old one, and selected free ones like any joiner.

**Fix.** A JOINING replacement keeps its sets while its predecessor stays with a higher precedence. It hands its ranges back, receives none, and reports `MOVE_BLOCKED` with the two ways on: `cancel`, or a restart without `--replace`.
If the predecessor departs after all, the replacement continues. The members' tokens are the only state, so a restart changes nothing.

**Rejected.** If the new node left by itself, the manual's second `cancel` would fail, or reverse that leave. If the first command only returned earlier, the second would still race the join.

**Cost.** It needs feature level 4. A script that cancels only the old node no longer gains a member.

**Test.** `ReplacementTest.replacementAwaitsItsOwnCancelAfterThatOfThePredecessor` failed before the fix.
