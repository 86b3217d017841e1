# `import-redis` could not finish on four kinds of source

**Found by** two model testers, of the manual and of the operator's tools, on 0.7.0.

| Source | Cause | Fix |
|---|---|---|
| A Valkey hash whose fields had all expired | Its `HGETALL` is empty, and `HPTTL` of no field is a syntax error. | An empty hash is an absent key. A hash that loses a field in each of three reads is now named, not copied. |
| Redis 7.0 at `maxmemory` | It refuses to queue even `GET` in a transaction. | `PTTL`, the value and `PTTL` again, repeated if the two disagree. |
| A copy that an aborted resharding had left behind | Each `MOVED` counted as a moving slot. | The key is named and skipped. The comparison of the topology still finds real moves. |
| A hash that had shrunk | `MEMORY USAGE` counts its empty buckets. | Above the threshold, `HLEN` and `HSTRLEN` decide. |

**Cost.** A real move that starts during the run may fail it only at its end. Each key takes one command fewer.

**Tests.** In `RedisImportIT`: `skipsAHashWhoseFieldsHaveAllExpired`, `copiesASourceThatHasReachedItsMemoryLimit`, `copiesEveryPrimaryOfAClusterUnlessSlotsAreMoving` and `copiesAHashThatHasShrunk`.
