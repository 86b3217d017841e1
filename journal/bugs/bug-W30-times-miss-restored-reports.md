# W30: a restore of the wrong backup's reports could not be corrected with the same `--changed-after`

Found by a model tester of the fixes to restores: all 100 keys kept the wrong report, and the command exited with 0. The fix of [L36](bug-L36-match-reverts-replayed-reports.md) introduced it; 0.5.0 corrects them.
The tests of the fix found that a repetition with the very same times missed values without an event time too, because their timestamp is 1 microsecond after `--changed-before`.

**Cause.** A restored report was selected by its event time alone. Its version does not tell whether a job wrote it, or an operator's replay, which must stay.

**Fix.** `JobTimes` stores an entry for each write of a job whose version has another time than the job's. It holds that version, when the job ran, and for a restore the time by which it selected the key.
Times that enclose either, or the time in the version, select the key. A replay by `RESTOREREPORT` has no entry, and one by `import` has only its own time, so L36 stays fixed.

| Event | Result |
|---|---|
| The job ends after the entry and before the store | The entry describes a version that never appears. That of the key's record is kept beside it. |
| The store arrives after the job has ended | The entries of the seven highest unfinished writes are kept too. |
| The entry is lost, or its reply | The step fails before the permit, and is repeated. |
| The entry of an ended job arrives late | It has an earlier timestamp than that of a later job, and loses. |
| A job writes an equal value again | The new version takes the old entry's times. |
| A member runs 0.5.0 or 0.4.0 | Jobs wait for level 4. |

An entry takes no part in the order of writes, so a lost one can only leave a key to its event time.

**Rejected.** Selecting by the timestamp again brings back L36. One hidden key per version needs no read and has no race, but grows with every import.

**What remains.** Two jobs that reserve one key within a round trip each replace the whole value, so the winner's entry can be lost. Closing that needs a conditional write, or that unbounded growth.
`theTimesOfARestoreFindAReportThatTwoImportsWroteAtOnce` was expected to fail. The writes of jobs of 0.5.0 have no entry.

**Cost.** One permanent hidden value of about 100 bytes for each key to which a job has written a report, or a value under `--changed-before`. Its read and store run beside the reservation. A restore with times reads it for each key that differs.

**Tests.** In `EndedJobTest`, these failed before the fix: `theTimesOfARestoreFindTheReportOfAnEarlierRestore`, all cases of `aRestoreOfWrongBackupsIsCorrectedWithTheSameTimes` and of `onlyTimesThatEncloseAJobFindItsReportAfterLaterJobs`.
`timesThatEncloseARestoreLeaveAReportThatWasReplayedAtItsTimestamp` guards the other direction. Two tests of the records that a finished job leaves now expect the hidden value after a report.

**Since 0.7.0.** The times of a job are [in the record that it writes](../jobs-on-proposals.md). The test passes in `RestoreSelectionTest`.
