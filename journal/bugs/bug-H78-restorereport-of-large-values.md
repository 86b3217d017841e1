# H78: pipelined `RESTOREREPORT`s of large values are refused instead of slowed (open)

**Found by** a model tester of clients. 0.5.0 has it too, and exited with `OutOfMemoryError` in one such run.

**How it showed.** Eight connections each pipelined 50 small `RESTOREREPORT`s of keys that held 2 MiB. With `--memory 2g`, 112 to 240 of the 400 got `OVERLOADED`. No answer was wrong.

**Cause.** The command reads the key's present value, but is admitted by the size of its own arguments. It then waits for memory for half of the timeout.

**Why it stays.** A read in that position starts again. This command is a write, so that would reorder it with later commands of its key, which already run.
An estimate from the connection's earlier values would not cover its first pipeline, and running these commands one at a time would slow every replay of small reports. Nothing was built.

**Test.** `ConnectionLimitsTest.restoreReportOfALargeValueWaitsForRoom` is expected to fail.
