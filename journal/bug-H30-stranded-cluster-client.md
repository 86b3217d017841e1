# H30: a cut-off node keeps cluster clients that use few slots (open)

**Found by** a model tester of clients: redis-py with one hash tag got `NOQUORUM` for every call, for as long as its node was cut off.

**Cause.** A connection is redirected only after keys from about 22 parts of the ring, and no library reloads its map after an error.

| Attempt | Result |
|---|---|
| Close a connection whose commands time out on a node without slots, if its keys fit a recent map | redis-py reconnects to the same node without reloading its map, and 37 of 37 calls still failed. |
| Redirect such a connection for 2 s | The tester's case passed, with 4 failed calls. But a plain connection with few keys looks the same: the audit's plain client then got `MOVED` after all nodes had been killed (H42; attributed by reading the code). That breaks the promise that plain clients get none, so it was undone. |

A periodic reload of the map, or plain mode, avoids the bug.

**Test.** `RedirectTest.cutOffNodeRedirectsAFailingConnectionWithFewKeys` is expected to fail.
