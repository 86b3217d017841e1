# H30: a cut-off node kept cluster clients that use few slots

**Found by** a model tester of clients: redis-py with one hash tag got `NOQUORUM` for every call, for as long as its node was cut off.

**Cause.** A connection is redirected only after keys from about 22 parts of the ring, and no library reloads its map after an error.

**Fix.** A node that has given up its share, and whose map names only others, closes a connection after its replies if its commands have timed out in two periodic checks, and all its keys fit a recent map of
this node. Libraries then reload their map. `CLIENT NO-REDIRECT ON` turns this off too.

**Cost.** A plain connection whose few keys happen to be local is closed as well, instead of getting further errors.

**Test.** `RedirectTest.cutOffNodeClosesAFailingConnectionThatItCannotRedirect`.
