# Open: four libraries misread a redirect, an error or a dead node

**Found by** a model tester of client libraries. Each has a workaround in [the manual](../../docs/clients.md#library-notes).

| How it shows | Cause | Why it stays |
|---|---|---|
| In a join or a stop, the asyncio `RedisCluster` of redis-py 7.4 counts `INCR`s twice, without an error. | At every fifth `MOVED` it closes all connections, and its other tasks resend. | A resent write equals a new one. The client names itself like the synchronous one, which finds new nodes only by `MOVED`. In a stop, the alternative is a closed connection, after which it resends too. With `reinitialize_steps=0`, none of 42,417 calls in a join and 4,661 in a stop counted twice. |
| phpredis 5.3 returns `false` for `NOQUORUM`, as for an absent key. | It treats that prefix, a code of Redis Sentinel, like `ERR`. | It sends no name, so the code would have to change for all clients, whose retry logic matches it. Its `RedisCluster` would still return `false`. |
| redis-py 7.4's cluster transactions keep using a dead node. | It reloads at the fifth error of one pipeline object, and each transaction has a new one. | A dead node sends nothing. |
| Spring Data Redis with Jedis fails calls on several keys after a restart. | Spring routes by a fresh map, and Jedis keeps pools by an older one. | An earlier `MOVED` would help, but makes a Jedis pipeline with one command for the node throw. That was not tried. |

**Tests,** each expected to fail: `LateCommandTest.resentWriteTakesEffectOnce`, `RedirectTest.failsAReadWithACodeForWhichPhpredisThrows`, `redirectsALightlyLoadedJedisClientAfterAJoin`. The third row has none, since no server takes part in it.
