# H76 and H82: a pipeline of node-redis with large values throws `MOVED`

**Found by** a model tester of clients. 0.5.0 has it too. **H76 is open; H82 is fixed.**

**How it showed.** In a join or a graceful restart, `execAsPipeline` with two values of 20 kB threw once per caller.

**Cause.** The node recognizes a pipeline by the input that follows a command. node-redis stops writing after a command of 16 KiB until its socket has drained, so that command arrives alone.

**Tried and undone.** Commit 689a4b1b noticed a command that followed an unanswered large one of its slot, and then spared the large commands among the next 1,024. None of 4,380 such pipelines failed.
A second model tester of clients found its cost (H82): plain `SET`s of 20 kB, of which 2% overlapped, got no redirect before a graceful stop. 12 to 15 calls then failed, against 1 before. That is the likelier use, so the commit was undone.
Sparing every large command has the same fault.

**Tests.** `RedirectTest.neverRedirectsAnExplicitPipelineOfNodeRedisThatArrivesInParts` is expected to fail; `redirectsASingleLargeCommandOfNodeRedis` guards the other side.
