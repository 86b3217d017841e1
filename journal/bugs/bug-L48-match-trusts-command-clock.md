# L48: `restore --match` skipped live values if the clock of `backup create` was ahead

Found by a model tester of the fix of [L45](bug-L45-match-deletes-recreated-key.md), which introduced it. No release has it.

**Cause.** That fix compared an expiry with the time in the backup's id, which came from the command's machine.

**Fix.** `create` takes that time from the cluster. A restore skips a value only if it has also expired by cluster time, which covers earlier backups, and those made while cluster time was not exact.
With such a backup from a clock that was ahead, a value that has expired since may leave its key unchanged instead of deleting it.

**Test.** `RestoreTaskTest` checks the bound, and two of its cases fail without it. Only the tester's script, which needs a shifted clock, covers the source of the time.
