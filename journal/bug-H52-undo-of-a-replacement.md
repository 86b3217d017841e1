# H52 and H58: the manual's undo of a replacement fails

**Found by** a model tester of membership and ownership. **Open; a fix was undone.**

**Symptom.** `cancel` of the old node returns only when the new one has joined with other tokens. The second `cancel` then fails, and the rejected machine stays a member until it runs `leave`. The manual now says so.

**Cause.** The new node loses its token sets to the old one, and selects free ones like any joiner.

**Tried.** In d44dbacd, a JOINING replacement kept its sets while its predecessor stayed with a higher precedence, and reported `MOVE_BLOCKED`. The tester's script passed. But that join never ended without a second `cancel`, against the promise
that joins finish: simulator seeds 700768 and 701145 failed `MEMBERSHIP_SETTLED` (H58), after 300 others had passed. The change was undone.

**Left to try.** The same wait, limited to a minute after the new node has handed its last range back. If it left by itself instead, the manual's second `cancel` would fail, or reverse that leave.

**Test.** `ReplacementTest.replacementAwaitsItsOwnCancelAfterThatOfThePredecessor` is expected to fail.
