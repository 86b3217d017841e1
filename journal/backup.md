# Backup and restore

## Problem

Export moved 44 MB/s through one process, which extrapolates to 16 days for 60 TB, and an import did not undo an overwrite by a
later report.

## Who drives

| Option | Verdict |
|---|---|
| A node coordinates, and the command polls it | Not built. That node's death would end the job, or need an election. |
| The command hands ranges to all nodes | Built. Nodes keep no job state, and a task ends 5 s after its last poll. The price is that the command must reach every client port. |

## Reading a range

A replica catches up with one peer, checks that the two formed a query quorum throughout, and then scans its own copy. The alternative,
a quorum scan page by page, reads everything on two nodes. With repair's cursors, the catch-up reads only the peer's latest writes:
after two backups of 10 GB, the node that we asked had compared no key. The simulator catches the removal of each rule within 500 seeds.

With conditional writes, one copy [no longer sufficed](bugs/bug-backup-holds-a-refused-write.md). A second voter now scans the headers too, but sends only fingerprints.

Asking whether cursors can be trusted found a bug in repair ([bugs-repair.md](bugs/bugs-repair.md)).

The catch-up first compared at the priority of transfers. At 5 KB/s that starved moves in about 2 of 10,000 seeds. Background priority
fixed one of the two. In the other, the simulated client had piled up reads that never timed out, as the command's do.

## Incremental backups

| Option | Verdict |
|---|---|
| Records newer than the last backup | Wrong: a report can have any event time, and purged deletions leave no trace. |
| The change log | It wraps within minutes. |
| Content-addressed blocks, or the engine's table files | Hot keys are scattered by hash, so every block changes. Table files differ between replicas and change with compaction. |
| A chain of deltas with deletion markers | Needs keys in the index, a merge on restore, and periodic full backups before pruning. |
| Immutable files with fingerprints, and a bitmap per backup of the records in use | Built. A deleted key needs no marker, ranges may shift between backups, and a restore reads one file at a time. |

With every hot key changed, that wrote 241 MB of 20,614 MB. With nothing changed, 0.2 MB of 5,295 MB. A restored cluster keeps the
versions, so its first backup is incremental too.

## Pruning

Locks need timeouts, and so clocks. Instead, each side writes before it reads (`Pruner`). An interrupted backup cannot be told from
a slow one, so pruning cancels only one that a later backup has overtaken. A backup that is killed between its last two writes leaves
a file that pins its data. Deleting that file, or completing the backup for it, is unsafe: a paused command could write the manifest
after the data is gone. Not every store has a conditional write. So pruning first writes a permanent cancellation file, which voids
any manifest of that id. It waits until all kept backups are later, so a backup that completes meanwhile leaves no gap among them.

A review pointed out that a nightly job would back up the empty successor of a lost cluster, and then prune the real backups. It now
refuses the first, and keeps the last backup of each cluster.

That was not enough: one test key made the successor non-empty, and its backup was then the default of a restore. Guessing by key counts
would fail in the same way, so `restore` now asks, and `prune` counts per cluster.

## Stores that misbehave

| Problem | Chosen | Rejected |
|---|---|---|
| A written file is gone at the end | List each data directory once before the commit, and repeat the affected ranges | A request per file: millions at 60 TB. Failing: a blip would cost a night's backup. |
| The SDK's credential chain falls through to the machine's role | Select one source, and fail with it | |
| A stalled upload | A timeout per attempt, with the SDK's default Apache client, which can abort a write | |
| Object Lock needs a checksum | CRC32, or MD5 once a service rejects that | The SDK's trailers, which compatible services reject |
| A lifecycle rule removes files that later backups reuse | Full backups while such a rule exists | Reuse up to some age: a backup would still die before its manifest. |

## Restoring into an empty cluster

The plan was to load files as a join does. But a joiner does not vote, and these replicas do.

| Option | Verdict |
|---|---|
| Ordinary writes | Everything passes through the log and compactions. The preload, which does that, reached 88-108 MB/s per node with no other load. |
| Refuse clients until the restore ends | Not built. It is simpler, and no client would find a key absent that is about to arrive. But a fleet could not report for the whole restore, and an abandoned one would lock the cluster. |
| Load table files into voting replicas | Built: 192 MB/s per node with no load, verifying included. It needs the three rules in `RangeRestore`. |

### Reads of keys that are not loaded

At first such a key read as absent, which a client cannot tell from a deletion, and an export silently omitted it.

| Option | Verdict |
|---|---|
| The coordinator refuses reads while it has the marker | Wrong: a node that has just joined coordinates without one. It would also refuse loaded ranges. |
| Refuse only reads that find no record | Wrong: a late report would be returned although the backup has a later one. |
| A replica refuses reads of the ranges that it has not loaded, but serves `SET` and `DEL` | Built first, and wrong. `DEL` counted an unloaded key as absent. And a loaded report with an event time in the future replaced an acknowledged `SET`, whose query had not seen it. |
| A replica refuses every query and scan of those ranges | Built. Any quorum then consists of complete copies. It costs a query one volatile load. Reports need no query, so a fleet can still report. |

The marker was local, so replacing every node removed it. A transfer's source now describes its unfinished restore, and the receiver
persists the marker before it merges. The source does so only for unloaded ranges; otherwise a move that races with the end of a
restore would leave a marker behind. The abandonment after 24 hours turned errors into absent keys, so only an operator abandons now.
Loaded ranges were at first not persisted, so a restart refused more than it had to.

## Undoing an overwrite

A report is stored just above the record that it replaces. If that record
had an event time in the future, reports stay ignored until then. Lifting them over it would need a query for each `SETNEWER`, so we
only warn; the limit on event times bounds the wait.

Writes that outlive their job are in [ended-jobs.md](ended-jobs.md).

## Pacing

Three nodes of 2 cores with 5 GB each, at 33,750 requests/s; p99 without a backup was 4-6 ms.

| Variant | MB/s per node | p99, ms |
|---|---|---|
| The pacing of moves: at least 150 MB/s, pages of 1 MiB | 109, 117, 131 | 52, 49, 23 |
| At least 60 MB/s, a fifth of the increase, pages of 256 KiB, and the command at idle priority (not measured apart) | 52, 57, 57 | 25, 15, 14 |
| The same into tmpfs with huge pages; a busier host, 7-9 ms | 53, 53, 42 | 38, 31, 130 |
| The same onto the nodes' disk; 3.5 GB, 14-15 ms | 48, 49 | 46, 157 |
| That with `O_DIRECT`; 11 ms | 49, 48 | 34, 31 |

We kept the second, which runs at its minimum rate and still misses 1.5 times. At 57 MB/s the task threads took 0.37 cores, the scan threads
0.27 and the control loop 0.07, on nodes that already used most of a core. We guessed that first touches of page cache pages were the
cause, as in [beyond-the-log.md](beyond-the-log.md). Neither huge pages nor direct I/O brought the ratio under 2.9, so the latter was not kept.
Untried: one task at a time while clients wait, idle priority for these threads, and a latency target relative to the node's usual one.

On three machines, all SeaweedFS volumes were on one store machine by mistake. A backup with no client load ran at the same 52 MB/s per
node, so those runs measure the store. Both filled it in their third backup, which failed with the store's error, so there is no restore
at that size.

## Profile

Three nodes of one core with 1.4 GB each, at 6,000 requests/s, into tmpfs, on a shared host with a load average of 30-60 on 32 cores.
A node writes 461 MB. The rates include the command's start, which takes 1.5-3 s of about 10.

| Threads | CPU s per node and backup | Shares in a JFR CPU-time profile, with `--memory 1g` |
|---|---|---|
| Scan | 1.4-1.6 | 50% opens, seeks and closes iterators and lists log tokens, once per page of 256 KiB; 26% reads large values |
| Task | 0.7-1.2 | 54% `write`, 11% checksum, 10% copies |
| Control loop, with its other work | 0.4-0.5 | No method above 6% |

The longest collector pause was 0.07 ms. So the miss has three causes:

- **The rate is the pacing's minimum**, 60 MB/s. Writes exceed its fixed target of 4 ms even without a backup.
- **A megabyte costs about 5 ms of CPU**, so 150 MB/s takes 0.75 cores. The clients took 0.3 here.
- **Requests wait for a core**, since backup threads have the priority of the data loops. With idle priority, the p99 hardly rose.

Each variant is one change. They alternated in one cluster per series, except idle priority, which ran last.

| Series | Variant | MB/s per node | p99 without, ms | p99 during, ms |
|---|---|---|---|---|
| 1 | Unchanged | 47, 44, 46 | 12, 10, 10 | 15, 16, 17 |
| | One task, not four | 45, 52, 47 | 11, 7, 9 | 14, 14, 12 |
| | Files of 1 MiB, not 8 | 45, 43, 44 | 10, 13, 25 | 20, 18, 29 |
| | Pages of 1 MiB; the scan takes 0.9-1.0 s | 46, 43, 46 | 8, 14, 8 | 30, 25, 32 |
| | Throttle bursts of 4 ms, not 40 | 42, 44, 47 | 8, 11, 17 | 16, 12, 14 |
| | A minimum rate of 150 MB/s | 66, 83, 70 | 9, 8, 11 | 36, 21, 34 |
| | `SCHED_IDLE` for scan and task threads, set from outside | 44, 48, 45 | 10, 12, 9 | 12, 10, 10 |
| 2 | Unchanged | 49, 56, 56 | 7, 12, 6 | 18, 13, 16 |
| | One task | 49, 57, 59 | 55, 8, 5 | 11, 9, 11 |
| | Bursts of 4 ms | 50, 54, 56 | 6, 5, 15 | 16, 15, 11 |
| | Both | 47, 56, 58 | 7, 5, 7 | 10, 10, 9 |

We kept one task per core: the p99 was lower in all six pairs, by 9-35%, at the same rate. That was not measured with more cores or
on S3, where a single task cannot scan while it uploads. Shorter bursts were lower in five pairs, but by less. The final build ran at
44-57 MB/s in four backups, with a p99 of 1.9, 1.0, 1.4 and 2.0 times the usual, so both goals are still missed.

Idle priority kept the p99 within 1.2 times in every run, but is not built. The scan threads also serve `SCAN` and moves, so
backups would need their own, and a starved thread that holds an engine lock would stall requests. That, and a cursor that stays open
between pages, are the next steps. Together they might allow a higher minimum rate.

## Speed of 0.4.0

Measured on 0.4.0, on AMD EPYC
virtual machines whose speed varies with their hosts. Nodes have `--memory 2g`, cold values have 16 KB, and the load is 11,250
requests/s per node. A backup writes a third of each node's data; a restore loads all of it, and its rate includes verifying.

| Setup | Operation | Runs | MB/s per node | p99 without, ms | p99 during, ms |
|---|---|---|---|---|---|
| 3 machines of 4 cores, 10 GB each, S3 | Full backup, in a build that slowed to a quarter | 4 | 47-56 | 18-39 | 27-44 |
| 6 machines of 4 cores, 10 GB each, S3 | Full backup | 2 | 33-35 | 35-50 | 67-78 |
| | Restore | 1 | 37 | 30-36 | 62; 2,500 in the first 10 s |
| 3 nodes of 2 cores on one machine, 5 GB each, tmpfs | Full backup | 6 | 42-57 | 5.5-9.3 | 14-38, once 130 |
| | Restore | 3 | 105-124 | 6.7-19 | 2,500-5,900 |
| The same at 10 requests/s | Full backup | 3 | 80-143 | | |
| | Restore | 1 | 192 | | |

- Every key was read back after each restore. In those runs no request failed, and the checker found no violation.
- A full backup costs about 5 ms of CPU per MB, and under load it runs at the minimum rate ([profile](#profile)).
- On six machines, the incremental backup after every hot key had changed wrote 241 MB of 20,614 MB in 10 s.
- The store was SeaweedFS, behind tunnels that use the machines' cores. With no other load, `curl` uploaded 57-72 MB/s from each of
  the six, so the S3 rows cannot show more. Steal time was 0.5-6% on the nodes.
- The restores under load ran on new nodes, in a build that served unloaded ranges. `bench backup` restores without load.
- At 35 MB/s, a full backup of 150 GB per node takes 24 minutes, and its restore 71 (extrapolated, if the store keeps up).

## Speed of 0.5.0

**The goal of 150 MB/s per node with a p99 within 1.5 times the usual is still missed.** Three nodes of 2 cores at 33,750 requests/s, with 4 GB
each and the backup on tmpfs. Syncs are free there, so the usual p99 is lower than on a disk. A temporary patch fixed the rate, and the
priority of scan and task threads was set from outside. Each figure is a window of 3 s, and variants alternated within a series.

| Series | Variant | MB/s per node | p99 without, ms | p99 during, ms | CPU ms per MB |
|---|---|---|---|---|---|
| 1 | Fixed rate, pages of 256 KiB as before | 143, 145, 146 | 1.4, 1.2, 1.4 | 5.5, 5.6, 5.4 | 3.0-3.4 |
| | Pages of 1 MiB | 150, 150, 151 | 2.7, 2.1, 1.1 | 6.2, 5.4, 5.6 | 2.5-2.7 |
| | Those with `SCHED_IDLE` | 149, 150, 147 | 2.3, 1.7, 1.2 | 3.9, 4.0, 3.8 | 2.4-3.2 |
| | A third of the rate, 256 KiB | 53 | 1.8 | 3.6 | 3.0 |
| 2, noisier | The controller of moves; pages follow the rate | 13 | 4.7 | 4.4 | |
| | With an allowance of 2 ms | 89 | 2.5 | 6.4 | 3.9 |
| | That with nice 10 and long time slices | 160 | 5.0 | 4.9 | 3.0 |
| | That with 3 ms | 179 | 4.9 | 7.6 | 3.2 |
| | Fixed rate | 146 | 2.2 | 7.4 | 3.9 |
| | Fixed rate, nice 10 and long time slices | 138, 140 | 1.2, 3.0 | 5.9, 6.5 | 4.0-4.6 |

Even 53 MB/s doubles the p99, so no useful rate meets the ratio here. We kept the allowance of 2 ms, and pages that grow with the rate up
to 1 MiB. Whole backups then ran at 106 and 87 MB/s with a p99 of 10.3 and 8.0 ms. Release 0.4.0, beside it on other cores, ran at 70 and 84 MB/s with 10.0
and 7.0 ms. Two runs do not establish a gain. Without clients, the nodes reached 280-350 MB/s each.

`SCHED_IDLE` was again the one clear gain in latency, and was built only [later](#spare-cpu-time): a thread cannot leave it without privileges, so on a busy
host a backup would make no progress and fail. It needs a fallback to a second pool. The gain of nice 10 is within the noise.
The remaining CPU is spread over reading values, writing the file, copies and two checksums.

## Spare CPU time

Three nodes of 2 cores on one virtual machine, with 10 GB each, at 33,750 requests/s. The clients took about one core of each node. Figures are windows of 8 s, with the p99 of the median second.

A profile gave 4.2 ms per MB to the scan: 55% reads and decompresses large values, and 20% seeks, once per page. Encoding, checksums and the write take about 1 ms more.

Our first runs measured the machine. With the backup on tmpfs, `SCHED_IDLE` gained nothing: the p99 went from 2 to 13-18 ms either way, and the controller fell to 28 MB/s. These
machines stall for about 5 ms at the first touch of each 2 MiB. Once a script deleted each file as it appeared, the same build reached 148-173 MB/s. The rows below use that script, on a machine with 1.5% steal time.

| Rate limit, MB/s | Page | Policy | MB/s per node | p99 without, ms | During, ms |
|---|---|---|---|---|---|
| 165 | 1 MiB | Ordinary | 134, 154 | 6.0, 2.8 | 16.3, 15.5 |
| 165 | 1 MiB | Idle | 125 | 3.9 | 6.7 |
| 165 | 1 MiB | Idle, collector too | 117, 124 | 3.8, 3.5 | 6.9, 10.2 |
| 165 | 256 KiB | The same | 75 | 4.8 | 7.0 |
| 165 | 4 MiB | The same | 138 | 2.8 | 7.2 |
| 40 | 1 MiB | The same | 40 | 3.3 | 4.5 |

So we built both: `SpareCpuExecutor`, and pages of 30 ms at the present rate, up to 4 MiB. A thread cannot leave the idle policy, so each step goes to one of two pools, by the idle time
in `/proc/stat`. Measuring a step's own delay was rejected, since the first step on a busy host could take a minute. A page is now also paid for in parts, because 4 MiB at the rate of a quiet period costs 2 s.
With the controller, the two builds alternated twice:

| Build | MB/s per node | p99 without, ms | During, ms | Without clients, MB/s |
|---|---|---|---|---|
| Before | 113, 135, 92, 156 | 6.9, 6.5, 8.0, 8.0 | 15.2, 13.7, 18.1, 15.4 | 241, 231 |
| After | 171, 135, 195, 198 | 5.2, 3.6, 4.6, 3.2 | 9.7, 10.8, 19.1, 8.9 | 249, 249 |

The builds also differ by an hour of other changes, which may explain the usual p99; we did not separate that.

**The goal of 150 MB/s with a p99 within 1.5 times is not met in one run.** Here the rate is reached at 1.9-4.2 times the p99, on cores that are nearly full. On
[separate machines](#the-speed-of-050), the ratio is 1.0-1.4 at 63-71 MB/s. There, the store took over a core and allowed 105-126 MB/s without clients, and the controller yields to the machines' noise.
With one store machine, it was 16-44 MB/s with the controller and 70-91 at a fixed rate. Untried: a machine with four cores per node, a store that keeps up and no steal time; and
copying compressed values as they are, which needs a new format.

### Restores

On the one machine, 10 GB per node took 144 s under 11,250 reports/s, with seconds at a p99 of 200-400 ms in which the shared disk stalled. Loading took 12 s of CPU per node, and compacting
the loaded large values into blob files 78 s, so that now waits until loads have ended. The next run reached 86% after 102 s instead of about 121, and then failed, because three uncompressed copies filled the 24 GB disk. One such pair
does not establish the gain. On separate machines, five sixths or two thirds of the bytes cross a network that gave 60-80 MB/s per node; the three nodes ran without this change, and the six with it.

### The runs on separate machines

A node runs up to four tasks, each with one data file in memory, and for `create` at most one per core.

| Operation | Nodes | Runs | MB/s per node | p99 without, ms | During, ms |
|---|---|---|---|---|---|
| Full backup, at 11,250 requests/s per node | 3 | 2 | 63, 69 | 28, 13 | 30, 18 |
| | 6 | 2 | 63, 71 | 23, 16 | 22, 17 |
| Full backup without clients | 3; 6 | 1 each | 90; 114 | | |
| Incremental backup under that load, in 7-8 s | 3; 6 | 1 each | 521; 425 compared | 13; 23 | 25; 19 |
| Restore, at 3,750 reports/s per node (p99 of the median second) | 3; 6 | 1 each | 61; 52 | 13; 14 | 23; 19 |

The restores ran `backup restore` beside `bench --setnewer-ttl 3600 --write-fraction 1`, with no read-back.
A restore writes the first several GB of each node uncompressed: 10 GB that had taken 4 GB on disk needed over 8 GB.

## The speed of 0.5.0

Backups and restores use what clients leave, and at most `--stream-rate`. A full backup costs 4-5 ms of CPU per MB.

These runs are of release 0.5.0, whose backup threads had a lower priority, so p99 may now be higher. They had 10 GB per node in values of 16 KB, on clusters of three and of six nodes. A backup writes a third of that per node, and a restore loads all of it. Each node had a virtual machine with 4 cores and
`--memory 4g`, and 2 more cores for its part of a SeaweedFS store. That store, the network and up to 48% of steal time limited the rates.

| Operation | Requests/s per node | Runs | MB/s per node | Clients' p99 without it, ms | With it, ms |
|---|---|---|---|---|---|
| Full backup | 11,250 | 4 | 63-71 | 13-28 | 17-30 |
| Full backup | 0 | 2 | 90-114 | | |
| Incremental backup | 11,250 | 2 | 425-521, mostly only compared | 13-23 | 19-25 |
| Restore, with verifying | 3,750 reports | 2 | 52-61 | 13-14 | 19-23 |

The restore's p99 is that of its median second, and its keys were read back only in another run. At the lowest rates, 150 GB per node take 13 minutes to back up and 48 to restore (extrapolated).
A faster store costs more latency: three nodes of 2 cores on one machine wrote 135-198 MB/s each, and p99 rose from 3-5 ms to 9-19 ms (four windows of 8 s).

```sh
bin/tessaline bench backup --to DIRECTORY --cores-per-node 2 --keys 100000 --cold-keys 590000 --rate 33750
bin/tessaline bench backup --to s3://BUCKET/PREFIX --hosts HOST:PORT,... --restore-hosts HOST:PORT,...
```
