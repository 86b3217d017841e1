# K18 and K52: reads of large values from the tables stalled a node

**Found by** the fault tests of 0.4.0. A model reproduced it on 0.6.0 with the workload of `LargeColdValuesIT`.

**How it showed.** Pipelined reads of 8 MiB values that had left the log got `NOQUORUM`, and each timeout failed the rest of its pipeline. No answer was wrong.

**Causes.**

1. The window caps an operation's cost at half its size, so even the smallest window admitted up to six such reads per data loop. About 14 per node queued for two reader threads, with their deadlines running.
   One run failed 1,690 commands although a node had no allocation stall. The values also outlived young collections, so only major ones of 0.4 to 2.5 s freed the heap.
2. Each read allocated the value twice: RocksDB's row, and the copy without its header.
3. On up to four CPUs the collector ran at nice 10. Other processes starved it, and an allocation stall stops every thread that allocates.

**Fix.** Operations of 1 MiB or more also pass a limit on their real bytes per data loop: 8 MiB, or the window if that is larger. They wait for it in arrival order, before their deadline starts. A read that finds a larger value
than expected starts again, and only one that cannot may [exceed the limit](bug-H54-large-limit-refuses-reads.md). The row goes into a weakly held array of the thread. The collector keeps its priority.

Three nodes with `--memory 2g` and 1,800 reads per run, on a host of 32 CPUs at a load average of 55 to 150. The runs did not alternate.

| Build | CPUs for all | Failed commands per run | Allocation stalls per node |
|---|---|---|---|
| Before | 4 | 1,733; 1,418 | 17 to 109, of up to 2.1 s |
| Before | 8 | 241 | 143 to 191 |
| Rows in native memory | 4; 8 | 1,690; 1,706; 1,701; 1,473 | 0 to 28. Page faults took most of the readers' time. |
| That, and `ZTenuringThreshold=14` | 4 | 1,740; 1,708 | 3 to 53 |
| The limit and the reused array | 8 | 112; 3; 0; 0 | 0 |
| The same | 4 | 0; 0 | 9 to 39, of up to 1 s |
| **With the restart and the priority** | 8 | 0; 0 | 0 to 6 |
| The same | 4 | 0; 0 | 0 to 2 |
| The same | 2 | 2; 0 | 0 to 2 |

The last failures were a connection's first two reads after a restart, from an empty page cache, at a load of 108. `Round.isLost` was no cause: what it repeats are mostly reads of a version, which load no value.

**Cost.** One data loop moves one value of 8 MiB at a time instead of two, so a single pipeline of them is slower, as are writes. A collection can take CPU time from a pinned loop. Neither cost was measured.

**Tests.** Three new cases of `OperationWindowTest`, and `ResourceBoundTest.readOfALargeColdValueAllocatesItOnce`, failed before the fix. The latter replaces an expected failure that required reads to reuse the value's own array,
which is unsafe because replies share it. It bounds the total of eight reads by eight values and the row buffers. `LargeColdValuesIT` no longer switches to the serial collector on few CPUs.
