# K53, K55 and the admission of K59: slack in the tests of deadlines

**Found by** a model's reading of this journal.

| Row | Gap | Now |
|---|---|---|
| K53 | The audit allowed every error 2.5 s, against a timeout of 1.8 s. | Every error must come within 1.9 s, plus the time for which `StallMonitor` saw the machine stall during that call. The 2.5 s remain as a cap, and late errors may fall in at most two different seconds. `crashes` passes with 1,821 ms, and fails when each node is changed to stand still once for 800 ms. Its slowest error then took 2,052 ms, which the former check accepted. A stop of 350 ms went unnoticed, probably since most errors come after 1.2 s. |
| K59 | The server's admission is not in the simulator, and had no randomized test of its deadlines. | `LateCommandTest.withoutAQuorumEveryPipelineFailsWithinOneTimeout` sends seeded pipelines on eight connections, and stops the clock exactly at the timeout. The admission itself is still not simulated, since it is bound to Netty's channels. |
| K55 | `overload` drops the generator's unsent requests, and its published runs use two connections. | The generator sends its backlog again, so the time to recover includes it. The scenario now also fails on any `OVERLOADED`, as it did for a node that was changed to refuse some waiting commands. The published runs were not repeated. |
| K55, other failures | Failures other than `OVERLOADED` were counted, but did not fail the run. | Any failed request does, except for timeouts on links below 20 Mbit/s; see below. Three runs at 20 Mbit/s and one at 200 passed, and one with a client timeout of 1 s failed. The run in CI has 10 Mbit/s, so it is not strict. |

## Timeouts on overloaded links of 10 Mbit/s (open)

Without any fault, 7 of 35 runs had 12 to 3,301 `NOQUORUM` and `UNCERTAIN`. No answer was wrong. The cause is the product's, and was traced with the nodes' windows, their latencies and the kernel's socket statistics.

1. A node there serves about 1,300 operations per second, and a saturated link adds 100 to 150 ms to each round trip. The initial window of 2 MiB holds a second of work, and a query times out after 1.2 s.
2. The window shrinks, but returns to 1 or 2 MiB. Operations end in bursts, so some intervals meet the target. Each of those grows the window by at least a quarter, while only three slow ones in a row shrink it.
3. One timeout then counts as an outage of its replicas, and the commands that have waited are [refused with it](bug-H2-H3-waits-and-deadlines.md). That turns a few timeouts into thousands of errors. This step was read in the code, not traced.

| Attempt | Runs with failures |
|---|---|
| No growth of a shrunk window for 1 s after a slow interval | 3 of 36 |
| Also none beyond the target while operations take over 90 ms | 2 of 40, with 1,108 and 3,656 errors |

Neither removes the failures. In a traced run, operations took over 1.1 s at a node with the smallest window, while the others filled the links. Together the two rules also starve a node in `OperationWindowTest.dividesTheBottleneckAmongNodes`, so they were not kept.

**Tests.** Two cases of `WindowControllerTest` show the second step, and are expected to fail.
