# L34: a delayed report took a later write for one far in the future, and replaced it

**Found by** a model tester of clients and requests, on real processes. The first fix for [K11](bug-K11-future-timestamp.md) caused it; no release has it.

**Symptom.** A node was cut off for 1.3 s, or paused with all its clocks, while it ran a `SETNEWER`. Meanwhile another node acknowledged a later report or a `DEL`. Afterwards 20 to 60 of 80 keys held the old report.

**Cause.** The coordinator compared the superseding version with the time that it had read before its store. By that outdated time a valid timestamp was beyond the limit on event times, and the report went above it.

**Fix.** The read of the key's date decides. Its time is taken after the version was seen, and is checked against the time of another rack; while it is unknown, the read is repeated.
"Far" also has a margin of 10 s instead of 1 s, and never uses a limit below the default, so that neither a skew nor a lower `--max-event-time-lead-ms` on one node makes a valid version look far.
A writer states its date from 3 s nearer than that, so no reader finds a recent write far and undated. `RESTOREREPORT` and the jobs already read their time after their query.

The tester suspected a second way, which the simulator confirmed. For up to a second after a second rack's clocks have stepped ahead, one node writes at the new time while the coordinator and its peer still have the old one.
A step back of the clocks has the same effect. Both ended with [L40](bug-L40-undated-records.md): a report now passes no version without a date.

**Cost.** Reports of a key with a future timestamp are ignored for 9 s longer before it, and for 5 minutes even under a lower limit.

**Tests.** In `FutureTimestampTest`, `aDelayedReportReplacesNoLaterOneAtTheLimitOfEventTimes`, `aNodeThatHasYetToFollowAStepAheadUndoesNoDelete` and `aReportOfAPausedMachineUndoesNoLaterWrite` failed before the fix.
