# K34: two racks with different clocks refused writes after a power loss

**Found by** the developers, who had documented it. **Partly fixed.**

**Symptom.** With one rack down and no node that had kept the time, clocks over 2.4 s apart made `SET`, `DEL` and relative expiries fail with `NOTREADY`.

**Cause.** Each node remembers cluster time minus its wall clock, but that only corroborated a time that a running node had kept.

**Fix.** If no node has a time, and the remembered times of both racks agree, they decide. That covers a clock that was already wrong before the power loss, and costs nothing.

A power loss most often makes a clock wrong by resetting it to a date in the past. The remembered offset of the boot clock is the time at which the machine last started, so a wall clock before that is provably wrong.
If that holds for every sampled node of one rack, the other rack's clocks decide, provided that they agree with the time that their own nodes remember. This needs no further write and no new field.
It rests on the assumption that only one rack's clocks are wrong: if the same power loss also put the other's ahead, the cluster now follows them, where it refused before.

**What remains.** If the power loss makes a clock ahead, or behind by less than the time since the machine's previous start, either rack may be the wrong one: a clock that is an hour ahead after a short outage reads the same as a
correct one after an outage of an hour. A guess could delete keys or drop reports, so the refusal stays.
That argument covers a clock that is ahead, or behind by less than the outage. One that is further behind could be convicted by a time that every node stores regularly. That is not built: it adds a write to idle nodes, and the refusal loses nothing.

**Tests.** `ClusterTimeTest.twoRacksFindTheTimeAfterAPowerLossIfAClockWasAlreadyWrongBefore` and `twoRacksFindTheTimeAfterAPowerLossThatResetAClock` failed before their fixes. `twoRacksFindTheTimeAfterAPowerLossThatMadeAClockWrong` is expected to fail.
