# A node with long keys crashed in every handoff

**Found by** a model tester of storage, without a fault.

**How it showed.** A node of 2g with 170,000 keys of 4,000 bytes exited with `OutOfMemoryError` when it was replaced, and again after each restart.

**Cause.** An export took up to 131,072 keys of the log onto the heap, whatever their length. Other lists of keys were bounded by their count too.

**Fix.**

| List | Bound |
|---|---|
| Logged keys of an export | 16 MiB, and 1/32 of the heap. The export then ends at that token, and its rows are opened again for the shorter range. |
| Pages of more than 256 headers, for repair, backups, erasure and `inspect` | A key counts once more for each 128 bytes |
| Pages of purge candidates, and of the token filters | The same |
| Pages of the change log | 1 MiB of keys, and the rest of that frame |
| Keys that a receiver has compared with its ingested rows | A digest of 32 bytes replaces a longer key |

The headers that resolve fingerprints remain bounded by count, at 2,048 keys or 8 MiB.

**Rejected.**

- Reading the keys before the rows are opened. It saves the second opening, but reads keys beyond the end of every ordinary export, on the checkpoint thread.
- One limit in bytes for all pages. The source of a comparison reads twice the receiver's page, or the last block of each page would be streamed.
- Weighing short pages too. The key counter samples 32 headers, and would get one.
- Forgetting compared keys beyond a limit. A second comparison could log a record again that was purged meanwhile.

**Cost.** The tester's handoff takes 17 exports. Keys below 128 bytes keep their page sizes. No format changes.

**Tests.** `LongKeyTest`. The digest has no test of its own.
