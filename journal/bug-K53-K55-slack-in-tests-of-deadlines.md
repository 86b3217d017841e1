# K53, K55 and the admission of K59: slack in the tests of deadlines

**Found by** a model's reading of this journal.

| Row | Gap | Now |
|---|---|---|
| K53 | The audit allowed every error 2.5 s, against a timeout of 1.8 s. | Every error must come within 1.9 s, plus the time for which `StallMonitor` saw the machine stall during that call. The 2.5 s remain as a cap, and late errors may fall in at most two different seconds. `crashes` passes with 1,821 ms, and fails when each node is changed to stand still once for 800 ms. Its slowest error then took 2,052 ms, which the former check accepted. A stop of 350 ms went unnoticed, probably since most errors come after 1.2 s. |
| K59 | The server's admission is not in the simulator, and had no randomized test of its deadlines. | `LateCommandTest.withoutAQuorumEveryPipelineFailsWithinOneTimeout` sends seeded pipelines on eight connections, and stops the clock exactly at the timeout. The admission itself is still not simulated, since it is bound to Netty's channels. |
| K55 | `overload` drops the generator's unsent requests, and its published runs use two connections. | The generator sends its backlog again, so the time to recover includes it. The scenario now also fails on any `OVERLOADED`, as it did for a node that was changed to refuse some waiting commands. The published runs were not repeated. |
| K55, open part | Other failures during the overload are counted, but do not fail the run. | Failing on those was tried. On links of 10 Mbit/s and a busy host, one of six runs had 1,306 `NOQUORUM` and `UNCERTAIN` at one node. The cause was not traced; the known issue is [K19 and K28](bug-K19-K20-K28-waits-under-overload.md). |
