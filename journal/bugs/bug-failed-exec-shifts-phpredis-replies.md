# After a failed EXEC, phpredis returned the values of other keys

**Found by** a model tester of the fixes for `WATCH`. 0.7.0 has it after `NOQUORUM`; [the error for a failed watch](bug-failed-watch-disables-a-pooled-connection.md) had added a second trigger.

**How it showed.** One `EXEC` failed during a cut of 1.3 s. From then on, 600 of 600 `GET`s of phpredis's `RedisCluster` returned the previous key's value.

**Cause.** The library answers a failed `EXEC` with `DISCARD`. After the error for that, its replies are off by one. Redis rarely fails an `EXEC`, but here any short fault does.

**Fix.** On the cluster port, a `DISCARD` directly after an `EXEC` gets `OK`. It does not depend on the result, which a pipelined `DISCARD` would have to await.

**Rejected.** Returning nil for a failed `EXEC`, which would report an uncertain block as not applied.

**Cost.** That one reply differs from Redis.

**Test.** `RedirectTest.acceptsOneDiscardAfterAFailedExec`.
