# H44: a pipeline of `RESTOREREPORT`s on one key got `NOQUORUM`

**Found by** a model tester of clients and requests, without any fault: over 2,900 of 3,000 failed, and sometimes the commands behind them.

**Cause.** The fix of [H2](bug-H2-H3-waits-and-deadlines.md) holds a connection back while 32 batches wait for its key, but only for `GET`, `SET` and `DEL` of one key. The others all joined the queue, and timed out in it.

**Fix.** `RESTOREREPORT`, `IMPORTRECORD` and commands on several keys wait in the same way. It costs them one lookup per key.

**Test.** `LateCommandTest.pipelineAddsNothingToTheBacklogOfAKey`.
