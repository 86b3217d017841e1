# K34: two racks with different clocks refused writes after a power loss

**Found by** the developers, who had documented it. **Partly fixed.**

**Symptom.** With one rack down and no node that had kept the time, clocks over 2.4 s apart made `SET`, `DEL` and relative expiries fail with `NOTREADY`.

**Cause.** Each node remembers cluster time minus its wall clock, but that only corroborated a time that a running node had kept.

**Fix.** If no node has a time, and the remembered times of both racks agree, they decide. That covers a clock that was already wrong before the power loss, and costs nothing.

**What remains.** If the power loss itself makes a clock wrong, either rack may be the wrong one. A guess could delete keys or drop reports, so the refusal stays.

**Tests.** `ClusterTimeTest.twoRacksFindTheTimeAfterAPowerLossIfAClockWasAlreadyWrongBefore` failed before the fix. `twoRacksFindTheTimeAfterAPowerLossThatMadeAClockWrong` is expected to fail.
