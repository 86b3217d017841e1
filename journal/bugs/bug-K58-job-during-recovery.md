# K58: no test had a job that overlaps `recover`

Found by a model audit of the changed tests. The simulated restore client ends 12 s before a disaster recovery, whose result is compared with the disks before it.

Two directed cases of `EndedJobTest` now wipe two racks between a job's reservation and its store, and recover from the third. In `aJobThatOverlapsARecoveryStoresItsValue` the job goes on.
In `losesToASetAfterARecoveryAndAStepBackOfClusterTime` it has ended, and only the recovered replicas serve the later `SET`. They found no bug. The second fails if a transfer does not inherit the reservation fence.

The random schedules still have no such job. A reservation that only the lost racks held is lost with them, like any write, so `ENDED_RESTORE` cannot be required there.
