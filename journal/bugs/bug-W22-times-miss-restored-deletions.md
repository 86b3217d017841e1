# W22: the times of `restore --match` missed the keys that a wrong restore had deleted

Found by a model tester of the operator's tools and the disk: all 200 keys stayed absent after the undo. 0.5.0 has it too.

**Cause.** A restore stored the permanent tombstone of a `DEL` as an expired report, with that `DEL`'s time as its event time. No command shows that time, and the wrong restore's own did not select it.

**Fix.** Such a tombstone has no event time, so it counts as made when the job ran, like a restored `SET`. The tombstone of an expired report keeps its event time.

**Cost.** The deleted key ignores reports from before the restore, or its `--changed-before`, as after any `DEL`. `RESTOREREPORT` replays them.

**Test.** `EndedJobTest.theTimesOfARestoreFindTheDeletionOfAnEarlierRestore`.
