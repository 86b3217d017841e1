# W29: the times of `restore --match` missed an earlier restore that had `--changed-before`

Found by a model tester of the fixes to restores: all 100 wrong values stayed. 0.5.0 has it too.

**Cause.** Such a restore dates its values at `--changed-before`, so that [later reports stay](bug-L27-match-overwrites-late-report.md), and nothing stored when it ran.

**Fix.** It stores a [job time](bug-W30-times-miss-restored-reports.md) for each such key.

**Cost.** A permanent hidden record per restored key, also if the key is deleted later.

**Test.** `EndedJobTest.theTimesOfARestoreFindTheValueOfAnEarlierLimitedRestore` failed before the fix.
