# E4: idle connections kept their deepest pipeline's arrays and their redirect records

**Found by** a model tester of clients: 1,300 to 4,800 idle connections ended a node with `OutOfMemoryError`.

**Causes.** The four queues of a connection never shrank, and reached 120 KiB. `RecentRedirects`, of up to 3 MB, expired only at the next data command, which a
redirected client never sends. Neither counted in the client buffers.

**Fix.** The check that each connection has every 2 s copies the queues to their present size, expires the records, and folds the three bit sets of an idle
connection's redirects into one of at most 2 KiB. The records are reserved from the client buffers. If they do not fit, a command that need not be redirected is served.
A connection without a partial command holds no pooled request either.

**Cost.** None measured. With full buffers, a cut-off node answers `NOQUORUM` where it would have redirected.

**Tests.** `RetainedHeapTest.idleConnectionsRetainNoQueues` and `idleConnectionsRetainNoRedirects`.
