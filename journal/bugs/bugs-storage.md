# Bugs in storage

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| `SpaceReclaimerTest` | After a range of 20 KB values was erased, the log kept its size. | Truncation needed 100 erased records, and the log held fewer. | The threshold is in bytes. |
| A 10 GB load of 16 KB values on a cluster | Writes timed out during the load. | At least in part, RocksDB's blob collection: it rewrote the oldest quarter of all large values at every compaction, garbage or not. | It runs only while there is garbage. |
| Reading the code | A rollback by one metadata write would not look stale to peers. | Each opening stores a change-log epoch, which raised the durable position by one. | That write keeps the position. |
| Reading the code | A page of changes could claim to be complete without a write that a reader had already seen. | A frame's keys become visible one by one, before the end position advances. | Completeness is judged by a position that is published before the first key. |
| Reading the code, then `StateLoaderTest` | A group with a late and a new store of one key could log the late one over a newer record. A read, or a crash between two frames, could then see it. | If a checkpoint moved the key between the two lookups, the new store's shortcut "above every cold version" replaced the state that the late store had found. | The first state that a group finds for a key stays. |
| Reading the code, then `StorageEngineTest` | An older write could replace a sealed tombstone in the tables. No release had sealed tombstones. | A sealed timestamp is negative, so it did not raise the tables' highest timestamp, above which writes skip their version check. | The unsealed timestamp counts. |
| Reading the code, then `StorageBenchmark` | A replica that had fallen behind stayed behind, and refused writes. | Each group visited the whole queue, so a full queue cut the commit rate to about 130,000/s. | A group stops when it is full. |
