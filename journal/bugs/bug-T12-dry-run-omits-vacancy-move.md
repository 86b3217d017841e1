# T12: `leave --dry-run` omitted a move in another rack

**Found by** a model tester of membership.

**Symptom.** The leave of a3 made b3 fill a vacancy, which the dry run had not listed.

**Cause.** `DeparturePlanner` planned only the departing node's rack, although a move depends on the sets of the others.

**Fix.** It plans all racks until none changes.

**Cost.** None.

**Tests.** `ReplacementTest.dryRunOfALeaveIncludesAVacancyMoveInAnotherRack`.
