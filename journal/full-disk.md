# Full disks

## Problem

In 0.3.0 a node with a full disk counted as a replica, so a restart in another rack failed writes. `leave` and every handoff
need a metadata write, which failed too. The 32 MiB reserve served only a start, which spent 17 MB of it on RocksDB's library.

## Design

Only new records are refused. A start, metadata, range erasures and their compaction retry with a part of the reserve, which doubles
from 256 KiB. Freeing all of it at once would hand it to whatever filled the disk. `FullDiskTest` refills the disk before each of five
starts and metadata writes.

| Finding | Change |
|---|---|
| Any successful write, even a barrier, made the disk count as writable again. | Being full is a state that ends only when free space returns. |
| Failed checkpoints leave the ring log full, so it cannot take an erasure. | Records leave 1/256 of the log, at most 256 KiB. A fixed 128 KiB kept the smallest log below the size at which it is truncated. |
| The compaction of one erased range rewrites level 0 and the level below. | The reserve grows to that size when space is low. |
| On a 100 MiB disk, RocksDB retried a compaction that did not fit, and the state changed twice every 5 s. | Resuming needs room for the pending compaction. |
| The compaction never drew on the reserve: the binding reports `CompactionTooLarge` as `Undefined`. | That status counts as lack of space. |
| A node that restarts on a full disk cannot catch up, so it never votes and cannot hand off. | The target takes over after 15 s. That is always safe, and starts only if both witnesses vote. It first applied to any owner that did not vote, and 5 of 84,000 seeds deadlocked: the claimant rebooted and so disowned its claim, and then another rack lost a disk. The owner must now report the full disk. Having the owner resign instead would need `recover` if a witness then failed. |

`deleteFilesInRanges` would free space without a compaction. It was not used: after the tombstone it could delete the file that holds
it, and before the tombstone it removes rows under a running scan's snapshot.

## RocksDB's library

Extracting it to the data directory fails on a `noexec` or full volume, and `/tmp` has the same problems. The build now unpacks
it beside the jars for x86-64 and AArch64, at 33 MB. Other platforms still extract it.

## Direct I/O

`LogFile` keeps its fallback to the page cache. On ramfs the direct channel cannot be opened, and a node starts there only with the fallback.

## Receivers that cannot store

In 0.4.0 any pending node that answered counted as cooperating. A joiner with a full disk still writes metadata from its reserve, so it stayed
pending for good, and its rack could store none of the 16 moving ranges. With one more rack down, 10-14% of the keys failed.

A range report now says whether its sender can store, which also replaced the separate poll of a full owner. The receiver gives up its
role at once, and the owner aborts at its next exchange. Reporting only the state of the disk is not enough: the abort deletes the partial
copies, the disk has space again, and the same handoff fills it again. So the receiver waits for more space than the attempt had. If another
program filled the disk, its removal only restores the earlier space, so twice the received bytes also suffice.

## Claims against a full owner

A takeover from a full owner counted as damage. If the claimant rebooted it disowned its claim, because a restored claimant might have
finished and voted with one witness. A rebuild in another rack then waited for that claim forever.

| Option | Verdict |
|---|---|
| The claimant votes only once both witnesses hold its entry, and keeps its claims across a reboot | Built. Any intact witness now shows whether it ever voted. It costs one round trip per takeover. |
| The claimant withdraws by granting the claim's term to the old owner | Built, for a witness that is down or a claimant that is full. It needs the first rule, and that a reply which knows itself fenced is no vote. |
| The fenced owner cancels the claim with one witness | Rejected by argument. It would also cover a dead claimant, but then a claimant could never vote without a witness that was removed, since that node may still run and help the owner. |

The first draw of a full disk almost never reached a takeover, which needs a restart, a leave and 15 s. The schedule now runs that
sequence as one fault, and counts it only if a claim appears.

## The rules of 0.7.0

A disk is full when less than 1 MiB is free, or a write fails for lack of space. The node then refuses writes, and `tessaline status` counts its ranges as under-replicated.
It still serves clients, so it fails `/ready` only if it starts in that state. **Restart no node of another rack** until you have done one of these:

| Action | Result |
|---|---|
| Free or add space | The node resumes within about two seconds once there is room for a checkpoint (1/32 of the log, or up to 16 MiB of a small one), any pending compaction, what it has used of the reserve (see below), and 8 MiB more. |
| Add a node to the rack | The full node hands off ranges, reclaims their space 10 to 20 s after the last, and resumes if that frees enough. |
| `tessaline leave` | It hands off all ranges and exits. |

`remove`, `cancel` and a restart work as well, but the node receives no range and no missed write until it has space. A restarted
node that has missed writes does not vote, so a join or leave takes its ranges from the other two racks after 15 s.

These operations use space that the file `RESERVE` has set aside. It has 4 MiB until less than 4 GiB plus the space for two compactions is free. It then grows to the
size of the tables, between 32 MiB and 128 write buffers (8 GiB), but never takes more than it leaves free. If another program fills a large disk at once, the reserve can be
too small for a compaction. Handed-off ranges then keep their space until you free some.

If `records/` is a volume of its own, it has a second `RESERVE`, and the disk counts as full when either volume is. The log names the full one. `status` and the metrics show the space of `records/`.
