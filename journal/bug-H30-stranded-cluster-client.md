# H30: a cut-off node kept cluster clients that use few slots

**Found by** a model tester of clients: redis-py with one hash tag got `NOQUORUM` for every call, for as long as its node was cut off.

**Cause.** A connection is redirected only after keys from about 22 parts of the ring, and no library reloads its map after an error.

**Fix.** If a connection's commands time out on a node that has given up all its slots, and all its keys fit a recent map of that node, its commands are redirected for the next 2 s.
`CLIENT NO-REDIRECT ON` turns this off too.

**Tried first.** Closing such a connection. redis-py reconnects to the same node without reloading its map, and 37 of 37 calls still failed.

**Cost.** A plain connection whose few keys happen to be local gets `MOVED` in place of further `NOQUORUM` errors, and for up to 2 s after its last timeout.

**Test.** `RedirectTest.cutOffNodeRedirectsAFailingConnectionWithFewKeys`.
