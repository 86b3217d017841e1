# K53, K55 and the admission of K59: slack in the tests of deadlines

**Found by** a model's reading of this journal.

| Row | Gap | Now |
|---|---|---|
| K53 | The audit allowed every error 2.5 s, against a timeout of 1.8 s. | That remains the limit for a stall of the host. Errors that take over 1.9 s may also fall in at most two different seconds of a check, so a recurring delay fails. |
| K59 | The server's admission is not in the simulator, and had no randomized test of its deadlines. | `LateCommandTest.withoutAQuorumEveryPipelineFailsWithinOneTimeout` sends seeded pipelines on eight connections, and stops the clock exactly at the timeout. The admission itself is still not simulated, since it is bound to Netty's channels. |
| K55 | `overload` drops the generator's unsent requests, and its published runs use two connections. | Unchanged. The unsent requests measure the generator. With more connections the scenario fails for [K28](bug-K19-K20-K28-waits-under-overload.md), which is open and has its own test. |
