# Blocks that waited to run ended a proxy or a node

**Found by** a model tester who was told only to crash a node or a proxy with valid commands, after the other memory fixes.

**How it showed.** Each client sent one `MULTI` block of 60 KB for the same hash. A default proxy exited with `OutOfMemoryError` after about 1,100 clients, and a node of 2g after 6,900.

**Cause.** `EXEC` released the block's part of the limit of open blocks, and added its size to the client buffers even beyond their budget. So every connection could hold 64 KiB that neither limit bounded.

**Fix.** A block counts as open until the buffers have really admitted its bytes.

**Rejected.** Letting `MULTI` or a queued command wait for room. Open blocks end only when their clients send `EXEC`, so waiters that hold a part of their own block could deadlock, and an idle client could stall all others.

**Cost.** Once waiting blocks fill both the buffers and that limit, further ones get its `OVERLOADED`, although waiting might have helped. On a default proxy that takes about 450 blocks of 60 KB.

**Test.** `BlockResultsTest.blockThatWaitsForTheBuffersCountsAsOpen`.
