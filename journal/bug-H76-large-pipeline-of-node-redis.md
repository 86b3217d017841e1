# H76: a pipeline of node-redis with large values threw `MOVED`

**Found by** a model tester of clients. 0.5.0 has it too.

**How it showed.** In a join or a graceful restart, `execAsPipeline` with two values of 20 kB threw once per caller.

**Cause.** The node recognizes a pipeline by the input that follows a command. node-redis stops writing after a command of 16 KiB until its socket has drained, so that command arrives alone.

**Fix.** The node notices a command that follows an unanswered large one of its slot. For the next 1,024 commands of that connection, a large one counts as the start of a pipeline. None of 4,380 such pipelines then failed in the tester's run.

**What remains.** A connection's first such pipeline looks like a plain call, as one with a single command does. Sparing every large command would leave a client that writes only large values without any redirect, so that each graceful restart would fail its calls.

**Cost.** A node-redis client that sends only overlapping large commands of one slot gets no redirect, like one that sends only pipelines.

**Tests.** `RedirectTest.neverRedirectsAnExplicitPipelineOfNodeRedisThatArrivesInParts` failed before the fix; `redirectsASingleLargeCommandOfNodeRedis` guards the other side.
