# Tuning Valkey for the comparison

## Problem

`bench compare` had tried three layouts of Valkey once each, on three nodes of 4 cores: two shards per node gave 540,000 requests/s at a p99 of
10 ms, four 317,000, and one with two I/O threads 240,000. A comparison is worth little unless the other system has its best settings.

## Method

Each node's cores carry N primaries and 2N replicas. One node with all three copies of its shards has the same processes per core, and
fits on a virtual machine of 8 vCPUs (AMD EPYC, steal time under 1%). So the figures are **for a third of the cluster**. Valkey 9.1.0:

```sh
bin/tessaline bench compare --systems valkey --rounds 1 --nodes 1 --cores-per-node 4 --keys 333000 --threads 3 --warm-up 5 \
  --peak-duration 5 --step 3 --duration 15 --concurrency 512,2048,8192 --keep-cpus-awake --valkey-shards 2 --valkey-io-threads 1
```

## Trials

Thousands of requests per second, one figure per run. Repeated rows show the noise: their later runs had peaks up to 31% lower.

| Shards | I/O threads | `--valkey-setting` | At p99 <= 10 ms | Peak | 512 connections |
|---|---|---|---|---|---|
| 1 | 1 | | 103 | 167 | 46 |
| 1 | 2 | | 67 | 116 | 80 |
| 1 | 3 | | 109 | 200 | 133 |
| **2** | **1** | | **193, 119, 131, 144** | 325, 253, 281, 292 | 89, 81, 77, 83 |
| 2 | 2 | | 60 | 213 | 106 |
| 3 | 1 | | 82, 57 | 375, 280 | 120, 87 |
| 4 | 1 | | 164, 117, 79 | **418, 289, 361** | 137, 75, 84 |
| 6 | 1 | | 93 | 342 | 76 |
| 2 | 1 | `rdbcompression=no` | 114, 114 | 243, 244 | 82, 77 |
| 3 | 1 | `rdbcompression=no` | 137 | 400 | 81 |
| 2 | 1 | No rewrites: `auto-aof-rewrite-percentage=0` | 58, 28 | 263, 301 | 79, 84 |
| 3 | 1 | No rewrites | 151 | 345 | 98 |
| 3 | 1 | Valkey's own rewrite thresholds, 100% and 64 MB | none | 262 | 82 |

- I/O threads lose. They poll, on cores that the replicas need, and a request cost 12-19 µs instead of 7-10.
- More shards raise the peak, since a primary is idle during its sync, but they did not raise the rate within the p99 limit.
- That rate is set by stalls of 0.1-1.6 s. Frequent rewrites made every run fail, so the fixture keeps its thresholds of 300% and 512 MB. Without
  rewrites the result was no better, and the disk would fill.

The defaults stay at two shards without I/O threads. Quote the peak from four shards.

## A flaw in the search

The results of 28,000 and 58,000 are not Valkey's limit: their confirmations had a p99 of 3.5 and 5.4 ms. Early trials of 3 s had failed, and a bisection
never returns to a half that it has left. The first two trials now get a second attempt, for every system. The table is from before that change.

## Three nodes

Three nodes of 4 cores shared a 32-vCPU machine and its disk, with `--threads 6 --warm-up 15 --peak-duration 5 --step 3 --duration 60 --concurrency 2048,8192`.
With 2 M keys, one run each:

| System | At p99 <= 10 ms for 60 s | Peak | 512 connections |
|---|---|---|---|
| Tessaline | 779; 18.7 ms at 866 | 1,280 | 314 |
| Valkey | None. Trials of 3 s passed up to 506, but every minute from there down to 242 had 118 ms or more, while logs were rewritten. | 522 | 124 |
| Valkey without rewrites | 12-13 ms at 448-554. We stopped it before its verdict, because the disk was filling. | 709 | |

With 1 M keys, in this order. A peak is the best closed loop, which for Valkey was always its warm-up.

| System and storage | At p99 <= 10 ms for 60 s | For 3 s | Peak | µs per request there | 512 connections |
|---|---|---|---|---|---|
| Tessaline, disk | 955; 78 ms at 1,061 | 1,061 | 1,306 | 7.5 | 384 |
| Valkey, disk | None: 2.1-2.7 s in each of seven minutes from 653 down to 347. We stopped it there, before its verdict. | 653, the most that the search tried | 722 | 7.6 | |
| Valkey, tmpfs | 561; 42 ms at 623 | 1,055 | 1,878 | 5.5 | 373 |
| Tessaline, tmpfs | 1,079; 10.5 ms at 1,199, and 1.4 s at 1,332 | 1,332 | 1,776 | 5.9 | 418 |
| Valkey, tmpfs | 515; 12 ms at 572 | 872 | 1,813 | 5.4 | 416 |
| Tessaline, tmpfs | 1,486 | 1,486 | 1,902 | 5.4 | 424 |

We moved both to tmpfs because 18 processes that rewrite logs on one disk are not how Valkey is deployed. **Our lead is in the tail and in tolerating slow syncs, not in CPU time.**
Per request, the two cost the same, although ours includes a quorum. The shared disk also holds our peak about 30% below what the CPUs allow.

## Staggered rewrites

Our fixture gave all 18 processes the same rewrite threshold, and their logs grow equally fast. So they all forked within seconds, on 12 cores and one disk. That was our fault, and an operator would avoid it.
It probably explains why Valkey failed at 500,000 requests/s right after a peak. Each row is one run on a new cluster with 1 M keys and `MGET`s, beside a plain writer.

| Thresholds | Requests/s | Seconds | Rewrites | p99, ms | Remarks |
|---|---|---|---|---|---|
| 512 MiB | 500,000 | 5, three runs | 0 | 18, 6.9, 6.8 | The first had 21% steal time. |
| 512 MiB | 150,000 | 70 | 0 | 5.9 | Too short to reach a rewrite |
| 512 MiB | 250,000 | 70 | 18 | 2,523 | Six seconds of 0.4-3 s, and about 7 ms otherwise. The writer waited up to 251 ms. 10% steal time. |
| 512 MiB | 350,000 | 70 | 19 | 2,740 | Seven seconds of 0.2-3.5 s; no later second was within 10 ms. |
| 320-728 MiB | 500,000 | 40 | 28 with the next row | 80 | 6% steal time |
| 320-728 MiB | 75,000 | 35 | | 17 | Five seconds of 37-86 ms, and about 7 ms otherwise. 9% steal time. |

The thresholds now differ by 24 MiB per process. [The final runs](twice-valkey.md#the-third-attempt) use them. The CPU time of the forked children is not counted, which favors Valkey.

Two other runs never got past the cluster's start. With a node timeout of 60 s, slots spread by pings that are up to 30 s apart; local starts took 17-35 s. The fixture now pings every 0.5 s until the cluster has formed, which takes 11-15 s.
