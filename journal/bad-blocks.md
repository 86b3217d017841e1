# A bad block costs only its tokens

## Problem

Any checksum error moved all of `records/` to `damaged/`. With two healthy replicas that costs a rebuild. But a rebuild reads both remaining
copies, as that of a RAID does, and a scrub of 450 GB takes ten days. On three real nodes, one dead and one with 4 KiB of a blob file zeroed,
500 of 500 probed keys were refused until `recover --accept-data-loss`. Healing would start such rebuilds with nobody awake.

## Decision

Storage reports **lost ranges** beside its condition. For those the node does what a stale start does for all: it drops its role, cursors and
purge bounds. Every other range keeps its restart proof. No new protocol is involved, since ownership is per token anyway.

The hard part is RocksDB. A range tombstone hides a bad block, but the next compaction still reads it and stops all writes.

| Option | Why not |
|---|---|
| Keep the file, and refuse reads of its tokens | The compaction fails, as above. |
| Delete the file, and lose its whole interval | A table of level 1 spans about a sixteenth of the node, and every blob file and level-0 table all of it. |
| Overwrite the block with a valid empty one | It needs the file's checksum context and no check of the record count, and does nothing for index blocks. |
| Rewrite only that file | The Java binding reads no deletions or sequence numbers from a table, so deleted rows would return. |
| Skip the block in a compaction filter | The binding has no filters in Java. |
| **Copy the merged rows of the file's interval, erase the interval, delete the file, ingest the copy** | Chosen |

The copy finds the far side of a bad block by seeks at doubling distances, so it needs no knowledge of the table format, and loses at most twice the block.
Blob files have no call for verification, so `BlobFile` parses them. It overwrites the damaged records with a valid filler, or a later search and every clone
would meet the same damage again.

`LOST_RANGES` covers the whole interval while its rows are out, and is narrowed afterwards. `DAMAGE` stays until the roles are dropped, so an earlier release
still quarantines everything.

## Result

In the sequence above, 12 of 12,000 keys were refused, in both of two runs. They were 0.073% of the ring. After `remove` and `recover`, no key differed.
The first rerun passed without meeting the block at all, because the rebuild took that range from the other replica. The check now reads every key through the damaged node.

## Wrong guesses

- The first version always rewrote one file. A test that damages every table showed the cost: the old quarantine had also cleared all latent damage, and the
  new code would meet it one restart at a time. Tables of up to 4 GiB are now copied whole, which is also the only way to drop a file of level 0.

## Still open

- A bad block in the log, in a table's footer, or in level 0 of larger tables still costs everything. Level 0 holds at most a few GiB of young files.
- The lost tokens have one copy left beside a dead replica, so they need `recover`. Their newest writes in the log are erased with them.
- If the block is found before the rebuild has begun, healing and `--replace` wait altogether, since they need both witnesses for every range. The other keys are served by two copies meanwhile.
- RocksDB's message for a blob with a wrong checksum names no file, so a large store reads blob files until it finds one. That was not timed at full size.
