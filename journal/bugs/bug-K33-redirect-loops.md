# K33: nodes with different maps bounced a request until its client gave up

The [cluster port](../cluster-port.md) replaced this fix: the target of a redirect serves the first 10 s of misrouted commands on each connection, whatever the library. `RedirectorTest.targetWithAnotherMapServesARedirectedCommand` shows it.

**Found by** a benchmark run, in 2 of 423 M requests. A returning command was served only if no other command of its slot had been redirected, and a busy slot never met that condition.

**Fix.** Jedis, redis-py and go-redis read all replies before their next call. If such a client sends a command by itself, it has finished the slot's earlier ones, so the count starts again.
The command is served when it comes back twice, which is the fifth attempt.

**Open.** For other libraries, and for those that do not send their name, different commands of one slot still bounce while the maps differ. Serving one could overtake another whose
redirect is unread; see K3 in [bug-K2-K3-K10-client-reordering.md](bug-K2-K3-K10-client-reordering.md). Delaying the repeated redirect would stall connections with a hot key in every join. No large run was repeated.
Serving the slot's oldest command when it returns for the second time was considered too. A client that alternates two values of a key without awaiting them sends the same bytes, and would lose its last write. The bounce only refuses.

**Tests.** `RedirectTest.servesEveryCommandOfASynchronousClientThatComesBackTwice`; `servesTwoCommandsOfOneSlotThatKeepComingBack` is expected to fail.
