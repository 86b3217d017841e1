# H52 and H58: the manual's undo of a replacement failed

**Found by** a model tester of membership and ownership.

**Symptom.** `cancel` of the old node returned only when the new one had joined with other tokens. The second `cancel` then failed, and the rejected machine stayed a member until it ran `leave`.

**Cause.** The new node lost its token sets to the old one, and selected free ones like any joiner.

**Fix.** A JOINING replacement keeps its sets while its predecessor stays with a higher precedence, and reports `MOVE_BLOCKED` with the command. The wait ends 60 s after it has handed those ranges back, which is when the first `cancel` returns.
It then joins as before. The wait only delays a selection of tokens, sends nothing, and begins again after a restart. It needs the precedence of feature level 4.

**Tried.** In d44dbacd the wait had no limit, so the join never ended without a second `cancel`: simulator seeds 700768 and 701145 failed `MEMBERSHIP_SETTLED` (H58). If the new node left by itself instead, the manual's second `cancel` would fail, or reverse that leave.

**Cost.** An operator who wants to keep both nodes waits a minute longer.

**Tests.** `ReplacementTest.replacementAwaitsItsOwnCancelAfterThatOfThePredecessor` failed before the fix. `replacementWithoutItsOwnCancelJoinsAfterTheTimeout` and `timeoutOfTheSecondCancelBeginsOnceTheRangesAreHandedBack` cover the limit.
