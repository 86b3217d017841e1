# One failed WATCH made a pooled connection fail all later transactions

**Found by** a model tester of client libraries. 0.7.0 has it.

**How it showed.** A proxy was cut off for 2 s. Afterwards 50 of 50 transactions of redis-py and Jedis failed, and Jedis dropped a block without `WATCH` silently.

**Cause.** A failed `WATCH` kept its key bound, so that its `EXEC` would return nil. Libraries throw for it and send no `UNWATCH`, so the next `WATCH` named a second key, and failed too.

**Fix.** The next `WATCH`, or a block on another key, ends a failed watch. So do 5 s without a command on its key. A block that it does stop gets `EXECABORT` instead of nil, since that block may be another caller's, which does not check for nil.
`WATCH k k` is now accepted.

A model tester of that fix found the same state after a successful `WATCH`: in a stop, node-redis moves one to another connection and fails its caller, so 2 or 3 of 40 clients got `ERR` for good.
Refusing a second key now fails a watch that is 5 s old. A younger one stays, since its caller could otherwise commit under the newer watch of a third.

**Rejected.** Leaving no state, as Redis does. A caller that pipelines `WATCH` with its `GET` and overlooks the error would commit unguarded, and here `WATCH` fails in ordinary faults.

**Cost.** A program that ignores the error of `WATCH` and retries on nil now gets an error. One that also waits over 5 s before it touches the key commits unguarded, as with Redis.

**Tests.** `RespServerTest.failedWatchAffectsNoLaterTransaction`, `failedWatchLastsForACallerThatReadsItsKey`; `AbandonedWatchTest`.
