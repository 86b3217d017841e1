# H16, H27 and H32: redirects that libraries could not follow, or never got

**Found by** model testers of clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A Jedis pipeline with one command for a node threw on `MOVED`. | On the wire it is a plain call. | Jedis is redirected only 8 s after its first misrouted command, by when the recommended timer has reloaded its map. | `RedirectTest.redirectsJedisOnlyOnceItHasMissedItsPeriodicReload` |
| H27: `execAsPipeline` of node-redis threw on `MOVED`. | Only Jedis was exempt. | A command of node-redis that may have arrived with another one of its slot starts no redirect. | `neverRedirectsAnExplicitPipelineOfNodeRedis` |
| redis-py pipelines never used a new node. | The library repeats a redirected command at the same node, which took that for a loop and served it. | A loop ends at the second repetition. That alone left the new nodes with under 1% of the commands, since each redirect teaches one slot. So a connection that retries in this way gets a redirect for every misrouted command, until the library reloads its map. | `servesARedirectedCommandThatComesBackUnlessAnotherOneFollowedIt`, `redirectsEveryMisroutedCommandOfAClientThatRetriesAtTheSameNode` |
| A plain connection that had been idle for 64 maps got `MOVED`. | Its mask of consistent maps was shifted by at most 63. | The mask becomes empty. | `RedirectPolicyTest.keysSentUnderAForgottenMapAreNoEvidence` |
| H32: a plain client that repeated the failed keys of one replica group got `MOVED`. | Those keys avoid some nodes, which marks a cluster client that has lost them. At the surviving replica they are even all local. | A connection whose keys have once covered all nodes is never marked in the first way. One whose keys have contradicted every map, and that has had a failure, in neither. A new connection that sends only such keys still can be. | `neverRedirectsAPlainClientThatRepeatsTheKeysOfSomeNodes`, `RedirectTest.neverRedirectsAPlainClientThatRepeatsLocalKeysAfterAFailure` |

**Rejected.** Never redirecting Jedis or node-redis: without a timer, which node-redis lacks, they would never use a new node.

**Cost and limits.** Jedis without the timer finds a new node 8 s later, meets the closed port of a stopping one and retries, and can still get `MOVED` in a pipeline of one command. A node-redis
client that sends only explicit pipelines is not redirected; one of a single command can be. A node that has given up its share redirects both, since their commands would fail there.
