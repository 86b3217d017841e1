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
