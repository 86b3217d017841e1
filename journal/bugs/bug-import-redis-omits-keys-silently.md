# `import-redis` exited with 0 and lacked keys

**Found by** two model testers, of the manual and of the operator's tools, on 0.7.0.

| Trigger | Cause | Fix |
|---|---|---|
| A replica had lost its primary: 2,500 of 5,000 keys were missing, and the rest outdated. | Redis serves stale data by default, and only `INFO cluster` was read. | `RedisReplication` asks the primary for its offset, and waits until the replica has it, before and after the copy. A change of the primary, as in a Sentinel failover, fails the run. |
| A slot moved and returned during the run: its 204 keys were missing. | The slots before and after were equal. | The comparison includes each primary's config epoch. |
| A full cache evicted 674 of 17,638 keys. | Up to 4 MiB of unread replies count toward `maxmemory`. | The window is a quarter of the free memory, and a server with under 1 MiB free is refused. An eviction during the run makes it exit with 1. A tester of backups and imports isolated this cause later: 831 keys, with no other client. |

**A first attempt** read a full cache in windows of 16 KiB, the size of its fixed reply buffer. A model tester of that fix still lost 333 to 1,825 keys, because the scan's pages and the connections need memory too. The connection that finds the cache full still costs a few keys; no client can avoid that.

**Rejected.** `master_link_status:up` alone stays true for 60 s after a primary falls silent, and says nothing of a backlog. Refusing all replicas would put the load on the primary.

**Cost.** A replica whose primary is unreachable, or has other credentials, is refused. A full cache needs a higher `maxmemory` first. A primary that Sentinel has replaced, but that does not know it by the end of the run, stays undetectable.

**Tests.** In `RedisImportIT`: `readsAReplicaOnlyWhileItHasTheWritesOfItsPrimary`, `copiesEveryPrimaryOfAClusterUnlessSlotsAreMoving` and `makesAFullCacheEvictNoKey`.
