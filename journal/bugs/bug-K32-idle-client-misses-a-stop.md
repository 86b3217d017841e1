# K32: a cluster client that is idle during a stop meets a closed port (open)

The cause below is outdated: node-redis and redis-py 8 accept the push message `SMIGRATED`, which [a stopping node now sends](../cluster-port.md). The bug remains for other libraries.

**Found by** the project's own client tests; see [addresses-and-readiness.md](../addresses-and-readiness.md). The client then recovers as its library does after a crash: redis-py 4.3 may not, and ioredis picks nodes at random.

**Cause.** A node can redirect a client only in reply to a command. RESP has no unsolicited message that makes the tested libraries reload their map.

**Why it stays.** The node would have to stay until each idle client sends a command, which has no bound. It waits 5 s for active clients, and 7.5 s in a leave, which outlasts the recommended periodic reload.

The changelog of 0.5.0 said that clients that only write need no refresh timer. It now names the exceptions.

**Test.** `RedirectTest.idleClusterClientIsRedirectedAfterAStop` is expected to fail.
