# node-redis dropped pushes that named a new node at the same time

**Found by** `StockClientsIT` in a CI run on saturated CPUs. By reading, 0.7.0 has it too.

**How it showed.** After a join, node-redis emitted the error `Could not find shard`. No call failed, but an application without an `error` listener would have ended.

**Cause.** Every node that has lost slots sent `SMIGRATED` 3 s after the join. For the first message, node-redis registers the new node, awaits the connection, and only then gives it slots.
A second message in that interval finds a known node without slots, and is dropped.

**Fix.** Only the node that has lost the lowest slot to a new node sends after 3 s. The others withhold their message to node-redis for 2 s more, and send it at the next periodic check.
A delay by rank was rejected, since it grows with the cluster. Repeating the message would repair the map, but not prevent the error.

**Cost.** node-redis sends most moved slots to their former nodes for 2 to 4 s longer, and those serve them.
The race remains if connecting takes over about 2 s, if the first sender withholds its message, or if two nodes stop or shed load to a new node at once.

**Test.** `RedirectorTest.oneNodeNamesAJoinerToNodeRedisBeforeTheOthers`. With each connect of Node.js delayed by 400 ms, the system test failed before the fix and passed after it.
