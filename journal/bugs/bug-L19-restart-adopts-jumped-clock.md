# L19: with a rack down, a restarted node adopted another rack's jumped clock source

**Found by** a model tester of the fix for [L9](bug-L9-clock-source-jump.md), on real processes. Release 0.5.0 has it too.

**Symptom.** Rack c was down, and both clocks of a1 jumped 2 h ahead, which rightly left the time only bounded. b1 then restarted and took a1's time as exact. 1,000 of 1,000 unexpired keys were deleted.

**Cause.** A time that only one rack had kept counted as a lower bound, on the ground that a pause can only delay it. A jump of the clock source advances it.

**Fix.** `TimeEstimate` uses a kept time only if a second rack corroborates it, by a clock or a remembered time.

**Rejected.** Keeping the lower bound unless the other node's boot clock contradicts it would still lose the keys after a reboot of that node.

**Cost.** With a rack down, a second rack that reboots with clocks that are newly behind now leaves the time only bounded, as clocks that are newly ahead always did.

**Test.** `PausedMachineTest.theOnlyOtherRackAdoptsNoJumpOfTheClockSource` failed before the fix, for a restart, a reboot and a small step of the wall clock.
