# Purging as fast as keys expire

## Problem

At 9,000 new keys per second with `EX 5`, release 0.4.0 still held 2.9 M of 4.4 M records after 8 minutes. And each record that a sweep
examined in vain delayed the next one by 100 µs, so 4 M permanent tombstones or unexpired keys put sweeps 8 minutes apart.

## Causes and changes

The changes were measured only together. The bounds in this table are calculated.

| Cause | Change |
|---|---|
| A round waited twice 5 s, and waiting rounds could hold 8 chunks: about 16,000 tombstones per second while a sweep ran | The delay is 250 ms. It only spares a slow write-back of an old record one more query. A larger buffer would need 150 MB of heap at 300,000/s. |
| The next sweep began 30 s after the last had ended | Every 15 s from its start, or at once if it took longer |
| All three replicas swept everything, and their rounds refused each other | Each of 12 sectors has a primary rack. The others come a minute later, for records that only they have. |
| One pass at a time, which mostly waits for syncs | The four sectors of a node run side by side. |
| The sweeper received every candidate, and delayed itself to bound that cost | Storage returns only the records that are due, and the delay is gone. |

Not built:

- **A timing wheel of keys, fed by the change log.** It costs every write of the main job, whose expiries are overwritten and never due,
  and it needs a scan after each restart anyway.
- **A delay until the garbage reaches a share of the retained keys.** That bounds the cost per purged key, but nothing tells it when
  short expiries begin.

## Measurement

Three nodes with `--memory 1g --data-loops 1`, on 16 cores that other work kept at a load average of about 50. They first got 2 M reports that had expired,
which become permanent tombstones, and 2 M keys with `EX 86400`. Then one `redis-benchmark -c 4 -P 32 -r 2000000000 SET k:__rand_int__ v EX 5`
per node wrote as fast as the cluster allowed. One run:

| Seconds | Written | Purged | Remaining |
|---|---|---|---|
| 62 | 1.30 M | 0 | 1.30 M |
| 92 | 1.93 M | 0.26 M | 1.67 M |
| 125 | 2.19 M | 0.70 M | 1.50 M |
| 155 | 2.37 M | 1.08 M | 1.30 M |
| 186 | 2.70 M | 1.82 M | 0.88 M |

In the last minute, purging ran at 18,400/s and writing at 8,300/s, down from 21,000/s in the first. Each purged key costs a replica three more log
entries, and 39% of a node's CPU then went to checkpoints and compactions; scans and the control loop took 13%. 68 rounds were refused.
Purging is not paced, since falling behind is the worse failure.

## At the full write rate

That run had a host too busy to write fast. On three nodes with 2g that share 8 quiet vCPUs, six connections pipelined 500 `SET ... EX 5` of new keys with
100 bytes each. Most runs first stored 4 M permanent tombstones and 4 M keys with `EX 86400`. The changes accumulate unless noted, with one or two runs each.

| Change | Writes/s before purges begin | Then | Purges/s |
|---|---|---|---|
| None (this run also converted 4 M expired reports) | 13,000-24,000 | 13,000-24,000 | 2,000-11,000 |
| `TokenFilter` | 87,000-105,000 | 22,000-35,000 | 4,000-10,000 |
| Rounds of 8,192 keys, and 16 times the bulk keys per group while checkpoints are behind | 80,000-140,000 | 20,000-67,000 | 14,000, falling to 0 |
| Appends slow down instead of stopping for 2 s per checkpoint | 84,000-150,000 | 27,000-76,000 | 13,000, falling to 0 |
| The control loop overtakes the queue, and gets four fifths of each group | 73,000-120,000 | 28,000-86,000 | 0-14,000 |
| **No share in the queue, but `ExpiryThrottle`** | 70,000-142,000 | 10,000-25,000 | 9,000-30,000; the backlog shrinks in all three runs |

**The filter.** A new key was looked up in the partitioned filter of each of some 30 level-0 files, once for its query and once for its merge: 45% of the CPU time.
Whole-file filters would cost a read of 500 KB per cache miss in a large store, and fewer level-0 files would raise the write amplification. One Bloom filter per segment of the ring
takes a single probe. It is built on demand, so it needs no file, and a start does not wait for it.

**Why no share sufficed.** A write proceeds on the two fastest replicas, and a round needs all three. One replica always fell behind, with a queue of seconds. Rounds waited
for it, the other two spent the time on more writes, and its queue stayed full. We spent three attempts on priorities before seeing that the fast replicas must hold back.

**The throttle** admits short-lived records at 80% of the recent purge rate. It applies only after a successful round on a full page of overdue records, so a dead
replica or a moving range, which stop purges, do not slow writes. Its floor of 10,000/s per node covers a slow replica. Other writes wait only behind such writes of their own loop.

A purged key costs a replica four log entries, and two passes through the tables once the backlog exceeds the log. That, and not the protocol's delays, now bounds the rate.
With 6.5 M distinct keys in the log, the index takes 220 MB of a heap of 512 MiB. An overloaded replica then spent two thirds of its CPU time in the collector.
