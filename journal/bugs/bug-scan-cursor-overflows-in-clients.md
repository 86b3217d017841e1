# `SCAN` omitted keys with node-redis 4, and never ended with phpredis 5.3

**Found by** a model tester of stock libraries, on 0.7.0.

**How it showed.** With 3,000 keys and no fault, node-redis 4.7 ended without an error after 2,996 keys, or 2,851 with `COUNT 10`. phpredis 5.3 repeated the middle of the ring for ever.

**Cause.** The cursor was a token, with all 64 bits in use. Redis's cursors stay below the size of its hash table, so phpredis parses a signed integer, and node-redis a double.

**Fix.** From feature level 6, the cursor is the index of a block of 2^20 tokens, and a page ends at the end of a block (`ScanCursor`, `PageListing`). A replica's page already ended just before a key, so cutting it back drops nothing, unless two keys share a block. If no block is complete, the command reads on.
`export` now treats the cursor as opaque, and ends a range at the first key beyond it.

**Why it waits for the level.** A client may continue a scan at another node. A node of 0.7.0 would take a short cursor for the start of the ring, and repeat keys.
A cursor is also *read* by the local level. One from before the raise keeps its form, and is misread only if the level rises while the scan is in the first 2^-20 of the ring. That is why the cursor has 44 bits, not 53. Fewer would put many keys of one hash tag into a block.

**Still open.** A model tester of this fix showed that a proxy which learns the level 0.6 s later restarts a scan that moves to it, and so repeats keys. I then let the size alone tell the form.
The next tester showed that this was worse: *every* scan begins in the first 2^-20 of the ring, where 40 million keys have 38. A first page from 0.7.0 with `COUNT 10` then made an upgraded node omit 40% of the keys, throughout the upgrade.
So that change is undone. A marker bit only moves the ambiguous interval to another place that every scan passes.

**Rejected.** Rounding the 64-bit cursor to what a double can hold still overflows a signed integer. A signed cursor breaks the libraries that parse it as unsigned.

**Cost.** The `export` of 0.7.0 stays correct, but one of its connections scans the whole ring.

**Tests.** In `RespServerTest`: `scanIsCompleteForAClientThatReadsItsCursorAsADouble`, `serverBelowLevel6ReadsASmallCursorAsRelease7Does`, `serverThatHasNotLearnedLevel6ContinuesAShortCursor` (expected to fail) and `scanFromBeforeLevel6ContinuesAfterTheRaise`.
