# W5: two pipelined reads of one key returned the newer value first

**Found by** a model tester of clients. After a join, a fifth of redis-py's pipelines `GET k; GET k` returned, for example, 824 and then 822.

**Causes.** The first read got `MOVED` and the second ran at once, so the library repeated the first one later.

1. `Redirector` treated two reads of a key as independent.
2. With that corrected, the second read was still served. It is identical to the first, whose `MOVED` was already written, so it was taken for a command
   that had come back from a redirect loop.

**Fix.** A read depends on a redirected read of its key, and a multi-key read on any redirected read of its slot. A command counts as a repetition only if
the connection's input ended after its predecessor. A loop is ended only at the second repetition, and for a read only if both arrived without any other command.

**Not done.** Two reads do not make a connection count as one that relies on its order. Every shared connection with a hot key would then never find a new node.

**Cost.** A connection that pipelines all the time gets `MOVED` for a read for as long as two nodes' maps disagree. What remains of a mistaken repetition is in
[bug-K2-K3-K10-client-reordering.md](bug-K2-K3-K10-client-reordering.md).

**Tests.** `RedirectTest.runsNoLaterReadOfARedirectedRead`, `servesARedirectedReadThatComesBackTwice`.
