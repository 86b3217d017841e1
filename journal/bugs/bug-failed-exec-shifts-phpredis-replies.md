# After a failed EXEC, phpredis returned the values of other keys

**Found by** a model tester of the fixes for `WATCH`. 0.7.0 has it after `NOQUORUM`; [the error for a failed watch](bug-failed-watch-disables-a-pooled-connection.md) had added a second trigger.

**How it showed.** One `EXEC` failed during a cut of 1.3 s. From then on, 600 of 600 `GET`s of phpredis's `RedisCluster` returned the previous key's value.

**Cause.** The library answers a failed `EXEC` with `DISCARD`. After the error for that, its replies are off by one. Redis rarely fails an `EXEC`, but here any short fault does.

**Fix.** On the cluster port, a `DISCARD` directly after an `EXEC` gets `OK`. It does not depend on the result, which a pipelined `DISCARD` would have to await.

**A second trigger.** After a crash, phpredis left a watch at a healthy node. Its next block got `ERR` for a second key, after which it sends neither `EXEC` nor `DISCARD`, and 42 of 60 `GET`s returned `false`.
On the cluster port, a connection with a watch and no known library now gets `QUEUED` for that command, and `EXECABORT` at the end. Other errors in a block keep their messages; they come from the program itself, except `OVERLOADED` at the limit on open blocks.

**Rejected.** Returning nil for a failed `EXEC`, which would report an uncertain block as not applied.

**Cost.** The reply to that `DISCARD` differs from Redis, and such a block no longer names its second key as the cause.

**Test.** `RedirectTest.acceptsOneDiscardAfterAFailedExec`, `AbandonedWatchTest.blockOnAnotherKeyFailsOnlyAtItsExecOnTheClusterPort`.
