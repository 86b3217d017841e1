# K24 and K45: a backup's threads could stall the whole node

**Found by** a reading of the code of 0.5.0, and one backup on shared CPUs that raised p99 from 6 to 190 ms.

**Cause.** Backups ran at `SCHED_IDLE` while CPU time was spare. If another process then saturates the CPU, such a thread runs about once per second. The reading had found the locks that it may hold.
More likely is a safepoint: the JVM stops every thread until each one that runs Java code has reached it. This is the time of a safepoint with one spinning Java thread and one busy process on one CPU,
in ten samples each on a loaded host. It was not reproduced on a cluster.

| The thread's priority | Mean, ms | Maximum, ms |
|---|---|---|
| Ordinary | 1 | 5 |
| nice 10 | 18 | 53 |
| `SCHED_IDLE` | 884 | 1,391 |

**Fix.** Those tasks run at nice 10, like the other background work. That keeps any wait for such a thread far below the request timeout. K45 was a false comment in `ThreadPlacement`: a SCAN, and writes to a full log,
do wait for threads at nice 10. The priority stays, since the waiting threads leave them the CPU.

**Cost.** It was not measured. In earlier runs on two cores per node, the clients' p99 during a backup was 7 ms with `SCHED_IDLE` and 16 ms at the ordinary priority.

**Test.** `SpareCpuExecutorTest.tasksHaveALowPriorityOnlyWhileCpuTimeIsSpare` replaces the test that required `SCHED_IDLE`, and failed before the fix.
