# K4: cluster time is behind after a pause of both running racks

**Found by** the developers. **Open: no fix exists within the other promises.**

**Symptom.** One rack is down, and a pause stops every clock of the other two. Cluster time is behind by the pause, even after one rack's wall clock is corrected, so keys outlive their expiry and an earlier report can undo a `DEL`.

**Argument.** A node's answers depend only on its clocks, its disk and its messages. Without a correction, all of those are exactly as if no time had passed, in which case every request must be served.
After one rack's correction by the pause P, they are exactly as if no time had passed and that rack's wall clock had jumped ahead by P. The manual promises that such a jump changes no answer, also with a rack down.
So an algorithm that keeps that promise gives the same answers after the pause. Event times cannot tell the cases apart either, since senders' clocks may be wrong.

A refusal has nothing to act on before the correction. After it, it would refuse every write in the commoner case of one wrong clock beside a dead rack.
A lower bound on disk does not help either: the time never goes back in a pause.

Only a time source outside both racks helps, and the third rack is one. The checks against peers' times that were added for [a jump of the clock source](bug-L9-clock-source-jump.md) see no difference here.

**Test.** `PausedMachineTest.aReadSeesAnExpiryAfterBothRunningRacksWerePausedAndOneWasCorrected` is expected to fail.
