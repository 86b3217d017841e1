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

The copy finds the far side of a bad block by seeks at doubling distances and then by bisection, so it needs no knowledge of the table format.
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

## The rules of 0.7.0

### Disk faults

| Fault | What the node does |
|---|---|
| A power loss tore the last write | Drops that write at the next start. It was never acknowledged. |
| A table has a bad block | Logs the path, stops answering, discards the keys of that block, and rebuilds only those. |
| The log is corrupt, or a file is truncated or missing | Logs the path, stops answering, moves `records/` to `damaged/`, and rebuilds from the other racks. |
| A file is deleted under the running node, or the log or a table is truncated | Notices within about a second, and reopens the directory, which rebuilds if the file is still missing or incomplete. |
| A volume is mounted or unmounted under the node | Exits within about a second, with 70 or during a start with 1. It changes none of that volume's records or metadata. |
| `records/` is empty, as after a failed mount, or lacks writes that `metadata/` knows of | Treats the records as corrupt, and rebuilds. |
| `records/` or `metadata/` is another copy of the node's own, as when its volume is back after a failed mount | Acts as if the metadata were damaged. If two or three racks started without their volumes, mount those, restart the nodes, and use `recover`. |
| `records/` has a log but no `EPOCHS`, as when only an earlier release has opened it, although this release has used `metadata/` | The same |
| `records/` is of another node | Does not start, and changes no record. Attach the node's own volume or, if the other two racks serve, an empty one to rebuild. If the volume is its own and the metadata is newer, move `metadata/` aside, which keeps the records for `recover`. A node that has records but no metadata exits with 2 at an `init`. |
| `records/` is of another cluster, and `metadata/` is missing | Exits with 2 once it has found its cluster, and changes no record. Attach the node's own volume or an empty one. Records from before feature level 5 name no cluster; they are erased once the other racks serve, and `recover` merges them only with a flag. |
| A read fails with an I/O error | Logs the path, repeats the read every second, and reports a disk that refuses writes until it succeeds. Ten failures in a row, while other blocks can be read and written, count as corruption. If the whole disk fails, nothing is discarded, and a start exits. |
| The metadata is damaged, truncated or missing | Logs the path at the next start at the latest, and gives up its ranges. It keeps each copy until both other racks serve that range, and passes no record of it to repair. If they cannot, `recover` merges the copies and loses no write. That needs a member that has kept its identity. |
| A write or sync fails | Acts as on a full disk, and tries again every second. `status` and `check-stop` count the disk as refusing writes until the same kind of write, to the log, the tables or the metadata, has succeeded. |
| No write succeeds for 30 s, as after a forced detach | Stops answering reads, because the volume may be in use on another machine. It resumes after the next write, unless another process has opened the volume meanwhile; that needs a restart. A full disk keeps serving reads. A pause can hide those 30 s, so reads also wait for a write after a step of cluster time, or when a peer's time is newly ahead. |
| A file lacks a permission, or the volume is read-only | Does not start, names the file, and changes nothing. A `noexec` volume works on x86-64 and AArch64 with glibc. |
| The disk is too slow | Refuses writes once its queue holds 12 to 256 MiB or 8,192 to 65,536 writes, depending on its memory. Repair delivers them later. |

Checksums are verified whenever data is read from disk, and a start reads the whole log. From 10 minutes after a start, a **scrub** also reads the log and the tables in a cycle, each at 512 KiB/s,
which covers 150 GB in under four days. It reads tables through the page cache. Until a read or the scrub meets a damaged block, `status` and `check-stop` count its node as intact. Damage to the very last writes before a crash looks like a torn write; peers
that saw those writes then make the node rebuild.

### Bad blocks

A node that meets a bad block in its tables reopens its directory, and keeps every record that it can read. It gives up its role for the lost tokens only, and
rebuilds them by takeover. So beside a dead replica, only their keys are refused, until that replica returns, or you `remove` it and run `recover`.

| Tables | The node | Lost |
|---|---|---|
| Up to 4 GiB, with twice that free | Copies all rows to new tables, which also finds every other bad block | The tokens that each block spans, unless it is of an index |
| Larger | Copies the rows in the token interval of the damaged table, or around the damaged values of a blob file | The same, and the rest of the interval beyond 4 GiB of rows |
| Larger, and the block is in level 0 | Moves `records/` to `damaged/` | Everything |

Damage to a table's footer or properties also costs everything. The node serves nothing during the copy. RocksDB does not name a blob file with a wrong checksum,
so in large tables the node first reads blob files until it finds it, which can take minutes.
