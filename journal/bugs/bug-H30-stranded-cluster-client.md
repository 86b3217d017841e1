# H30: a cut-off node keeps cluster clients that use few slots

Fixed for all libraries by the [cluster port](../cluster-port.md), which also removed the disconnection of redis-py. `RedirectorTest.degradedNodeRedirectsAClientWithOneKey` shows it.

**Found by** a model tester of clients: redis-py with one hash tag got `NOQUORUM` for every call, for as long as its node was cut off.

**Cause.** A connection is redirected only after keys from about 22 parts of the ring, and no library reloads its map after an error.

| Attempt | Result |
|---|---|
| Close a connection whose commands time out on a node without slots, if its keys fit a recent map | redis-py reconnects to the same node without reloading its map, and 37 of 37 calls still failed. |
| Redirect such a connection for 2 s | The tester's case passed, with 4 failed calls. But a plain connection with few keys looks the same: the audit's plain client then got `MOVED` after all nodes had been killed (H42; attributed by reading the code). That breaks the promise that plain clients get none, so it was undone. |

**Fix for redis-py 5 and later.** It reloads its map when a command loses its connection, and has no periodic reload. So a node without a share closes a connection at its next command, instead of running that, if the library
has named itself, a command has failed, all keys fit a recent map, and nothing else is unanswered. With redis-py 8.1, the tester's case has 3 failed calls, the last after 3.6 s.

**Cost.** A plain redis-py connection with a few keys that happen to fit gets a connection error, where it would have got its second `NOQUORUM`.

**Open** for libraries without a periodic reload that do not name themselves, as redis-py 4.3, or that reconnect without reloading. Such a cluster client and a plain client with the same keys send the same bytes, so any reply reaches both:
`MOVED` and `CLUSTERDOWN` are promised never to reach a plain client, and closing every failing connection would replace the precise error by an uncertain one. A periodic reload of the map, or plain mode, avoids the bug.

**Tests.** `RedirectTest.cutOffNodeDisconnectsAFailingConnectionOfRedisPyWithFewKeys`; `cutOffNodeRedirectsAFailingConnectionWithFewKeys` is expected to fail.
