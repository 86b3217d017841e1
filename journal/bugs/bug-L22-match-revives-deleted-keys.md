# L22: a long `restore --match` revived keys that clients deleted while it ran

Found by a model tester of the fix of W11, with a command that took over 75 s.

**Cause.** A tombstone from after the command's start was purged before the command reached its key, and an absent key is restored whatever the times.

**Fix.** A command with `--changed-before` asks the members every 20 s to suspend purging, and releases them at its end. One replica's refusal stops a round. The request lapses after ten minutes,
so a killed command cannot stop purging for good. A command that is paused for longer, or a restart of all three replicas during a pause, still lets the purge run.
The node then refuses an absent key whose purged round has reached the command's start, and the command exits with 1. A round in the future does not count: it comes from wrong clocks, and every later tombstone
is above it and not yet due. So a lapse during which two racks' clocks also step ahead and back goes unnoticed.

**Tests.** `aDeletedKeyKeepsItsTimeWhileARestoreSuspendsPurges` and `aRestoreRefusesAnAbsentKeyOnceAPurgeHasPassedItsStart` in `EndedJobTest`.
