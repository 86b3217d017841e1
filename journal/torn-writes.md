# Torn writes and damaged metadata

## Problem

After 2 of 600 forced shutdowns, ext4 left the metadata's write-ahead log with a last record of full length that ended in zeros.
RocksDB's `TolerateCorruptedTailRecords` calls that corruption, and 0.3.0 answered any corruption by quarantining all records.
Two such nodes lost acknowledged writes.

`TornWriteTest` found siblings. On 0.3.0, 11 of its 36 cases failed: 6 in the metadata log, 2 in the tables' MANIFEST and 3 in
the frame at offset 0 of the ring log. A zeroed first sector also made the ring log look empty, with no error unless the marker
happened to be recent.

## Options

| Option | Result |
|---|---|
| `PointInTimeRecovery` | Rejected: it silently drops acknowledged records after damage in the middle, and does not apply to a MANIFEST. |
| A metadata file of our own, preallocated and mirrored | Not built. A node must stay readable by 0.3.0 until feature level 2, so two writable stores would exist. |
| Truncate a torn tail before RocksDB opens the file | Chosen. It needs only RocksDB's framing (`RocksLogFile`), and changes no format. |

Truncation must not hide damage, so each file has its own evidence:

| File | An invalid record is damage if |
|---|---|
| Metadata log | A valid record follows, since each is synced before the next; or the marker has a later position. |
| MANIFEST | It lies below the size in `SYNCED`. A later record proves nothing here, because one sync appends several. |
| Metadata MANIFEST, after a background flush | The entries do not match the checksum that each write stores. A lost flush removes old entries while the newer log still has the latest position. |
| Ring log | A later frame exists. If the header at offset 0 is invalid, the frame at the head supplies the salt and capacity. |

Damage to the last acknowledged record is, inside the directory, identical to a tear. The restart rules cover it as a rollback.

## Keeping the records

A node with damaged metadata may have forgotten a handoff, so it cannot keep its roles. It now keeps its records as old copies, in
the ranges that a scan finds occupied. A takeover discards a copy only once both witnesses vote, and `recover` merges all copies.

Keeping the files was not enough. The purge bounds are metadata too, and a copy with initial bounds counts as older than every
purge: recovery erased it before merging the survivor. `recoverLosesNothingIfTwoRacksLostOnlyMetadata` fails with `STALE_QUORUM`
that way.

| Bounds of such a copy | Result |
|---|---|
| The wall clock | A wrong clock spreads into later versions. |
| Its highest timestamp plus 1 s | One record that was a year ahead postdated the later writes of other keys by a year. With no record as late as the last purge, recovery still erased the copy. |
| An explicit `UNKNOWN` (chosen) | Recovery keeps all its records and takes the bounds from the other copies. `OperatorExitScenarioTest` has both cases. |

Two such nodes still need `recover`. Letting them vote after asking both witnesses was rejected: if both had forgotten a handoff
that the third never saw, the three would form a second quorum.
