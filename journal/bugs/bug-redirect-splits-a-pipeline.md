# A redirect inside a pipeline or a block broke ioredis and phpredis

**Found by** a model tester of client libraries. 0.7.0 has both.

| How it showed | Cause | Fix |
|---|---|---|
| In a stop, ioredis returned `[OK, MOVED]` for `SET` and `EXPIRE` of one key. By its source, it repeats a pipeline whose only writes are in a block, so a committed block could apply twice. | The first redirect preferred the last command of the input. | For a connection that names no known library, no redirect starts directly after a served command of its slot, or in the input of a served block. A block behind a redirect in the same input gets `NOTREADY`. |
| After a join, phpredis threw inside `MULTI`, and from then on gave replies to the wrong commands, so `GET` reported existing keys as absent. | It awaits each queued command, and cannot follow a redirect there. | A queued command that arrives alone is never redirected, also in a stop. |

**Rejected.** Exempting every slot with an unanswered write: a connection with one busy key would never be redirected. An input, in contrast, ends whenever the client awaits a reply.

**Cost.** A client that sends only one-slot pipelines is redirected a second later, at the first command of one. A phpredis client that sends only blocks is never redirected, and meets a closed connection in a stop.

**What remains.** A pipeline that TCP splits exactly between two commands counts as two.

**Tests.** `RedirectTest.redirectsNoCommandBehindABlockThatRuns`, `runsNoBlockBehindARedirectedCommand`, `redirectsNoBlockWhoseCommandsAreAwaitedOneByOne`, `stoppingNodeRedirectsTheWritesOfClusterClientsOnly`.
