# L3: `restore --match --changed-before` overwrote writes that clients made meanwhile

Found by a model tester of backups: without a fault, 0.2-1% of the writes during the command reverted to the backup.

**Cause.** A key is read again after a refused or inconclusive store. That read skipped the times for every key that had a reservation, because a job's
own store changes the key's timestamp. So the job reserved above the client's new record.

**Fix.** The times are skipped only for a record at or below the reserved timestamp. The job closes its reservation when it leaves a key, which would otherwise stay for good.
It costs nothing.

**Tests.** `EndedJobTest.aRestoreThatReadsAKeyAgainLeavesAReportFromAfterItsTimes` and `aSetBetweenTheReservationAndTheStoreOfAJobStays`. The simulated `RestoreClient` writes during restores that have times.
