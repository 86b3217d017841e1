# W30: a restore of the wrong backup's reports cannot be corrected with the same `--changed-after` (open)

Found by a model tester of the fixes to restores: all 100 keys kept the wrong report. The fix of [L36](bug-L36-match-reverts-replayed-reports.md) introduced it; 0.5.0 corrects them.

**Cause.** A restored report is selected by its event time alone. Its version does not tell whether a restore wrote it, or an operator's replay, which must stay.

**Not fixed.** It was found too late for an attempt. The fix of L36 stays, because that bug reverted acknowledged writes, whereas this one leaves keys that wider times restore. A mark for a restore's reports would separate the two.

**Test.** `EndedJobTest.theTimesOfARestoreFindTheReportOfAnEarlierRestore` is expected to fail.
