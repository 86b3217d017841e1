# H75: one slow upload blocked other clients' commands

**Found by** a model tester of clients, and the second case by a model's reading of `BufferBudget`. Both showed on separate processes, and neither with 0.5.0.

| Symptom | Cause | Fix |
|---|---|---|
| While an `MSET` of 2 MiB and 40 small pairs arrived at 200 kB/s, every `SET` of 20 kB got `OVERLOADED`. | The fix of [H14](bug-H14-H29-refusals-of-large-commands.md) reserves all pairs at the size of the first, here all buffers. | A request that arrives at under 4 MiB/s loses the reservation of its later arguments: after 0.5 s, or after 3 s from its third pair on. A faster upload counts as progress of the queue. |
| While a slow `SET` of 8 MiB had overtaken a waiting `MSET`, every `SET` of 100 kB took 5 s. | The fix of [H62](bug-H62-large-command-starves.md) stops all overtakers until those that run have ended. | An upload stops counting as an overtaker after 0.5 s. |

The others now wait for at most 0.5 s in both runs.

**Rejected.** A cap on the estimate would bring H14 back. Exempting slow uploads, like slow readers, would help only until the second one.

**Cost.** A slow `MSET` reserves each argument when it arrives, and is refused if the buffers are then full, as in 0.5.0. Slow uploads can keep a much larger command waiting until it is refused.

**What remains.** A fast upload holds its estimate until it ends. Beside four senders of such `MSET`s, the tester saw 3 of 230 `MSET`s with growing values refused, which the manual allows.

**Tests.** `StalledClientsTest.slowMsetUploadLeavesItsEstimatedMemoryToOthers` and `slowUploadThatHasOvertakenAWaiterBlocksNoOtherCommand` failed before the fix.

**Since 0.7.0,** [a temporary file](../slow-clients.md) replaces this mechanism, and nothing of this bug remains.
