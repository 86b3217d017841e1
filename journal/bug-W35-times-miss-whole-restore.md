# W35: times that enclose a restore of the whole cluster select nothing (open)

Found by a model tester of the fix of [W30](bug-W30-times-miss-restored-reports.md): all 200 keys kept the wrong backup's value, and the command exited with 0.

**Cause.** A load keeps the versions of the backup, and stores no job time.

**Not fixed.** It was found too late for an attempt. A job time per key would double every restored cluster's records. The time of the last restore, kept once per node, could instead refuse such times. The manual now says to omit `--changed-after`.

**Test.** `EndedJobTest.theTimesOfARestoreFindTheValueOfARestoreOfTheWholeCluster` is expected to fail.
