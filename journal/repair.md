# Repair: change cursors, with block hashes as the fallback

## Problem

A write needs two of three replicas, so the third can miss it, and nobody may ever read that key. Repair is also on the
critical path of a restart: a node votes only after it has merged a snapshot from its witnesses, and a snapshot is 150 GB.
We needed a merge that is exactly as strong as a full one and costs in proportion to what was missed.

## Options, measured

All four ran on the simulator's disks and network (commit a3045d3, `RepairAlternativesExperiment`; the tree and the
hints are prototypes that the next commit removed). Three replicas hold 500,000 keys of 512 bytes. In the steady state
they take 11,250 writes/s for 10 s, each replica within 2 ms of the others, and each pair reconciles every 400 ms. In an
outage one replica misses 2,500 keys (0.5%, like 100,000 of 20 M). Cells are storage reads and bytes sent, summed over the
three nodes; **simulated**.

| Method | Steady state | Outage, 1 write per key | Outage, 20 writes per key |
|---|---|---|---|
| Hints | 0, 0 | 0, 1.4 MB | 0, 27.4 MB |
| Hash tree, 4,096 leaves (122 keys each) | 85,382, 2.0 MB | 994,743, 20.7 MB | 994,674, 20.7 MB |
| Hash tree, 65,536 leaves (8 keys each) | 1,618, 0.5 MB | 91,268, 5.0 MB | 91,285, 5.0 MB |
| Hash tree, 1,048,576 leaves (0.5 keys each) | 26, 0.5 MB | 18,520, 4.7 MB | 18,584, 4.7 MB |
| Block hashes computed on demand | not run | 2,042,197, 23.5 MB | 2,042,229, 23.5 MB |
| Change cursors | 338,018, 31.7 MB | 17,501, 3.1 MB | 202,509, 7.5 MB |

The prototypes are flattered: hints were kept in memory, and a tree's lookup of the previous version at each write is
not counted.

- **Hints** are the cheapest after a short outage, but they prove nothing. A write whose coordinator died, or whose hint was
  dropped, is never delivered, so a restart could not count them as a merged snapshot. They also store and send every
  overwrite, and vehicles overwrite their key twice a minute.
- **Hash trees.** We guessed that hot keys would make nearly every leaf differ in the steady state. That was wrong for a tree
  that each write updates: only writes in flight differ, and it sent 16 to 70 times fewer bytes than cursors. It loses on the
  outage unless there is about one leaf per key, which is 8 bytes of memory per stored key on a node whose data does not
  fit in memory. The tree must also be durable together with the records, or be rebuilt by a full scan at exactly the moment
  when time matters, the restart. Its leaves do not line up with ranges, which move.
- **Change cursors** need no memory per key, and their durable state is one position per peer. Their steady-state reads are
  sequential reads of the log's tail. Their weakness is a bounded log: after a longer outage they need a fallback.

## Decision

Cursors first, and block hashes computed on demand whenever there is no valid cursor. The fallback reads everything but
has no state that could be wrong.

Three details make a cursor as strong as a full merge:

- It is valid for a stated set of ranges, and is removed before those are erased.
- It names the opening of the source's store as well as the position, because a rolled-back disk reuses positions.
- It is dropped when the data directory is a copy or was corrupt. A copy of a running node may have newer cursors than
  records.

## The fallback, second version

The first version streamed every block that differed. With 30,000 of 300,000 keys missed, a node received 245,150 records.
Worse, hot keys touch nearly every block while a takeover pulls its first witness, so the second sent most of the data again:
2,255 MB for a node of about 1,150 MB under load. A differing block now lists its headers, and only newer records are fetched.
The same takeover then received 1,187 MB.

Separately, a new copy inherits its source's cursors, since it holds all that the source held. That takeover's second witness
went from hashing all 550,000 keys to hashing none.

Still open: after a move, each witness compares the new owner's copy once, because it has no cursor for it.

## Fetching a missed record once

A restart pulls both witnesses at once, so most missed records arrived twice. Pulling them in turn would let a slow witness
delay the other, and waiting for another transfer's fetch would need cleanup on each of its failures. Instead a lossy set remembers
the requested writes. A pull that finds a write there looks again after 100 ms, and fetches it only if it is still missing.

With 100,000 missed writes (`bench catch-up --keys 500000 --trials 1`, three alternating runs), a node received 1.47, 1.66 and 1.72
records per missed write before, and 1.00 in each run after.

## Cost in the steady state

A node reads its own log once, keeps the encoded tail in memory for all peers, and checks their changes against a cache of its
own fingerprints. Two later changes, not measured alone, made misses rare: the cache is 4-way set-associative, and a change is
served only after 100 ms, by when the peer has applied it too. That cost 0.9 µs per write, a tenth of a saturated write-only node's CPU time.

We then tried to cut it, and **gained only about a tenth**. We had expected the 47-byte headers in polls to be the cost. The profile
is mostly cache misses, in the log's tail and in the fingerprint cache. Cells are nanoseconds of CPU per write, in three alternating
runs each; the command is in [docs/repair.md](../docs/repair.md). Rows are from two virtual machines, so compare only within a row.

| Change | Thread | Before | After |
|---|---|---|---|
| Polls carry fingerprints without headers (against the first release under ZGC, so with other changes) | `control` | 1,008; 890; 853 | 845; 939; 875 |
| In the same runs, scans got four threads and became dearer; we did not find why | `storage-scan` | 329; 313; 307 | 418; 467; 438 |
| Prefetch the sets of the fingerprint cache | `control` | 845; 939; 875 | 723; 724; 770 |
| Prefetch the entries of twelve frames in turn | `storage-scan` | 353; 330; 331 | 248; 254; 251 |
| A thread of its own for the log's tail; no gain, so dropped | `storage-scan` | 306; 282; 382 | 309; 269; 361 |
| Everything, against the first release under ZGC | both | 1,140; 1,177; 1,128 | 991; 922; 1,178 |
| Everything, against the first release under its own G1 | both | 851; 838; 906 | 828; 799; 827 |

A large cut needs a design without a lookup per write. Peers could compare sums of fingerprints per 100 ms of version time, and
list writes only where those differ. We did not build it: the event times of `SETNEWER` scatter over many such intervals, which
would then always differ by the writes in flight.

## Fingerprints from the commit path

With batched rounds, a whole request should cost 5 µs, and repair alone took 2.4 µs per SET over the three replicas. One unknown fingerprint
also made a peer send every header for the rest of the poll, which was 2-13 MB/s per node on real machines. The goal was 0.3 µs.

| Option | Outcome |
|---|---|
| Skip the batches that the same processes acknowledged | Not built. A replica would have to learn from each coordinator who else acknowledged, and the cursor's invariant would rest on the request path. |
| Sums of fingerprints per range and interval | Not built. A replica does not log a write that arrives after its successor, and a slow one misses whole batches, so sums would differ exactly under load. |
| The commit thread lists fingerprints in memory (chosen) | No read of the log, 8 bytes per write and peer, and a cost per missed write instead of per poll. |

The invariant of `CursorTable` is unchanged, so purging and catch-up rely on the same facts. A cursor passes a write only in one of three cases:
its fingerprint was logged here after the last erasure of its range, a lookup found it or a later record, or it was fetched. The list is complete
because storage reports a write before its cursor passes it, and a reader discards what the buffer has overwritten meanwhile. Pages are merged
concurrently, but the cursor passes them in order.

Cells are µs of the `control` and `storage-scan` threads per SET, over three nodes and with gossip.

| Change | Before | After | Runs |
|---|---|---|---|
| Packed fingerprints, and no stream per list | 1.23 | 1.02 | One each, at 110,000 SETs/s on a busy host |
| Everything, by the command in [docs/repair.md](../docs/repair.md) | 2.83, 2.43, 2.38 | 0.76, 0.73, 0.72 | Three, alternated |

**That misses the goal.** In a profile on a busy host, about 30% of the control loop was not repair, and another 30% was the fingerprint cache.
The commit thread's share was 12 ns per write. Aligning the cache's sets to cache lines gained nothing, which suggested TLB misses. Small tables by
age then took 73-75 ns instead of 114-116 for one addition and two lookups (a scratch program with cold caches, three alternated runs). Going
further needs one check per run of writes rather than per write.

Two mistakes showed only after moves, as seconds with rounds of 20 ms on nodes that streamed nothing. We first blamed deoptimization, but a node
without speculative compilation had them too. A new owner cleared its whole cache, including the writes that it took during the move. Its peers then
searched a page of headers from its start for each unknown fingerprint, unpaced, on up to 1.9 cores.

## The constants of 0.5.0

The commit thread also keeps a 64-bit **fingerprint** of each recent write in memory: 2 M of them with `--memory 8g`. A node polls its
peers in turn, one to five a second when idle and more as its write rate grows. The answer lists the fingerprints of the writes after
the cursor that are 175 ms old, in one datagram if that suffices. Normally the node has just applied the same writes, so the cursor
advances and neither node touches storage. For each unknown fingerprint it asks for the key and version, and fetches the record if its own
is older. A cursor that is older than the fingerprints is served from the log.

A comparison pauses 30 ms per 4,096 keys while the node serves clients. An idle node with 500 peers sends about two small datagrams a second (simulated, `IdleRepairTrafficTest`).

## The rules of 0.7.0

For each peer, a node stores a **cursor**: the position in that peer's log up to which it has all the writes of their common ranges. It polls its peers in turn for
a 64-bit fingerprint of each write after the cursor. Normally it has just applied the same writes, so the cursor advances and neither node reads its storage.
For an unknown fingerprint, it fetches the record if its own is older or has a lower promise.

A missed write is thus repaired at the next poll of a replica that has it. In an idle cluster that takes about a second with
six nodes, and up to 500 s for a node with 500 peers. Polls become more frequent as the write rate grows.

A node has no usable cursor if the peer is a new or rebuilt owner, if an outage lasted longer than the peer's log reaches back, or if either disk lost data. It then **compares** the range with the peer:
both scan it and exchange a hash per 16 keys, and the node fetches the newer records of the blocks that differ. It also fetches every report that a release before 0.7.0 restored, whose version does not identify its value. A comparison waits for transfers, and slows down for clients.

At 150,000 SETs/s on three nodes of a 32-vCPU AMD EPYC virtual machine, repair and gossip together take 3.6-3.8% of a core per node. That is from three runs of
`bin/tessaline bench fleet --cores-per-node 2 --memory 3g --keys 300000 --write-fraction 1 --rate 150000 --threads 2 --warm-up 45` on tmpfs.
