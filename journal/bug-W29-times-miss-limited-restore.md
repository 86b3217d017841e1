# W29: the times of `restore --match` miss an earlier restore that had `--changed-before` (open)

Found by a model tester of the fixes to restores: all 100 wrong values stayed. 0.5.0 has it too.

**Cause.** Such a restore dates its values at `--changed-before`, so that [later reports stay](bug-L27-match-overwrites-late-report.md), and nothing stores when it ran.

**Not fixed.** It was found too late for an attempt. A [write time](bug-W21-times-miss-writes-above-future-reports.md) for every restored key would fix it, at the cost of a permanent record per key.

**Test.** `EndedJobTest.theTimesOfARestoreFindTheValueOfAnEarlierLimitedRestore` is expected to fail.
