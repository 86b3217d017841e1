# L8: a restarted node adopted a wall clock that was wrong by under a second

**Found by** a model tester of versions and time, on real processes.

**Symptom.** With rack c down, a node whose wall clock was 0.6 s ahead restarted. Its cluster time stayed 599 ms ahead, so reports after its `SET`s were dropped and its reads expired keys early.

**Cause.** Two racks that differ by under 1 s give an interval that counts as exact. A first estimate started from the local wall clock, which lies in that interval, and no later round moves an estimate within it.

**Fix.** `TimeEstimate` takes a first estimate from the time that the machine remembers by its boot clock, unless that is behind the peers' or outside the interval. Otherwise it takes the peers' cluster time,
then the time remembered by the wall clock, and only then the wall clock. It refines such an estimate against the peers for five rounds, because the first round trips of a process are long.

**Rejected.** Always preferring the peers' time would copy the error of a peer that was paused for under a second. Following the peers in every round would let such a peer move running nodes.

**What remains.** If two racks lose power while the third is down, and one returns with a new error of under 1 s, no node has evidence. They then agree on a time between their clocks.

**Cost.** None.

**Tests.** In `ClusterTimeTest`, `aRestartWithARackDownAdoptsNoClockErrorWithinTheTolerance` and `aRestartOfBothRemainingRacksAdoptsNoClockErrorWithinTheTolerance` failed before the fix.
`aRestartWithARackDownAdoptsNoTimeThatAShortPauseHasDelayed` guards against the rejected option.
