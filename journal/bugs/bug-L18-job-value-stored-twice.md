# L18, W16 and L21: the first fix of L11 made a job's value visible twice

Found by a model tester of that fix, before any release had it.

| ID | How it showed |
|---|---|
| L18 | A client read an imported value and then set the key. The import's second store replaced that: 357 of 400 keys with future event times, and half of them after a failover. |
| W16 | An import that was stopped left up to 128 keys per connection with only the first, backdated store. The times of `restore --match` missed them. |
| L21 | `--match` rewrote an unchanged key to break a tie, now at the present, so a late report was lost. |

**Cause.** The job announced its reservation by storing the new value just above the record, and then stored it again at its due time. It left a client's write between the two only if that was later than the due time.

**Fix.** The announcement keeps the key's contents and timestamp, so the new value appears once, at its due time. After a failed store, the job leaves any record above its reservation. An equal value keeps its time in a restore.
It is also cheaper: one permit, and three reads instead of six. A node whose job has ended may still store an announcement, which changes no answer.

**Tests.** `EndedJobTest`: `anImportThatRepeatsItsStoreAfterAFailoverLeavesALaterSet`, `theTimesOfARestoreFindTheValueOfAStoppedImport` and `aRestoreLeavesTheTimeOfAnUnchangedKey`. The simulated `RestoreClient` sets a key after it has read the job's value.
