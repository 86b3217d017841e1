# Moves under load

## Problem

Five joins and two leaves raised p99 tenfold or more on small nodes. On 57 machines, nearly every node returned `NOQUORUM` for 10 s after the moves
began. The goal is a p99 within 1.5 times the usual. [Pacing](pacing.md) had not helped, because most of the delay did not depend on the streaming rate.

We sampled each node's metrics and the CPU and run-queue time of each thread every 2 s, beside the JVM's deoptimization log.

## Causes

| Evidence | Cause | Change |
|---|---|---|
| On 57 machines, a joiner sent 17,000 packets/s, the limit of its link, with 300 peer connections, while every other node repeated up to 84,000 requests/s. | The limit of 16 handoffs was per owner. A new group takes about four ranges from each of 19 groups, so all its ranges were pending at once, in all three racks. Their writes then needed joiners, and every node coordinates some. | The receiver admits four ranges at a time, and a busy owner waits for a handoff in another rack. |
| Found in the code | A read whose quorum includes an owner with a pending node must write its value back, to four nodes. | Reads ask the other two racks. |
| A node without steal took 18-20 ms per request, like its peer with 25% steal, and neither gave up slots. | Queries went to the next rack unless it missed the hedge delay, which is three times the mean round trip. | They go to the peer whose stores are clearly faster. |
| A node that returned on 30 machines had not voted after 80 s, though it fetched 25-80 MB/s. | It dropped the stores that arrived meanwhile. Each join changed a witness's entry, and the new attempt began with a new backlog. | It writes those stores, and still refuses them. |
| On one core, the compilers took 0.25-0.4 of it for 15 s, the control loop 0.1-0.2, and the data loop waited for the CPU 45% of the time. | The first move runs cold code on every node, and deoptimizes 50-70 sites. | The warm-up completes two joins and a leave. Compilers get a [lower priority](thread-placement.md). |
| One of 30 warm-ups ended with `BindException`. | Only one of a scratch node's three ports was checked. | All three are. |

A store that a catching-up owner writes could revive a purged key, if its disk is old and it is just erasing its copy. Ordering the erasure after
those stores would need a barrier. Instead it keeps only versions above a witness's replicated round, which no purge can pass while it does not vote.

## Each step

The steps were measured with one run each, on hosts whose steal time varied from 0 to 25%, so small differences mean nothing. The first three changes were not measured apart.
These runs had seven nodes of one core, 200,000 keys and 40,000 requests/s. The usual p99 was 5-10 ms.

| Build | Worst 10 s, p99 in ms |
|---|---|
| Before; 70 requests failed after five redirects | 172 |
| Before, without speculative compilation (`PerMethodTrapLimit=0`). [Rejected](tail-latency.md) for its CPU cost. | Worst second 81, against 257 |
| Admission, reads without write-back, the faster replica, the longer warm-up and a pre-touched heap | 40 |
| The same, with compilers, storage's background threads and the control loop at nice 10 | 26 |
| A later build without those priorities; with them and `SCHED_BATCH` | 24; 16 |
| As released, on links of 1 Gbit/s; 0.4.0 right afterwards | 21; 259 |
| With a third of the CPU taken: nearly as released; 0.4.0 | 50, which is 7.4 times the usual; 214 |

| Change | Its own effect |
|---|---|
| Admission | On 12 virtual machines with heavy steal, the worst 10 s fell from 153 to 105 ms, and the moves took 67 s instead of 48. A joiner that is cut off five times streams 1.11 times its data instead of 1.17-1.23 (simulated). An idle cluster's churn takes 4.8 s instead of 3.2 (simulated). |
| The faster replica | No gain showed through the steal time on those machines. |
| The longer warm-up | 42 deoptimized sites per node instead of 49. It takes a quarter longer on 1.6 cores. |
| Stores during a catch-up | On 2 cores, no clear gain: 35, 36 and 38 s until the vote, against 31, 41 and 45. On 57 machines it took 29 s, where the earlier run on 30 had not finished. That run's joins overlapped the catch-up, and this one's did not. |

## Result

**The goal of 1.5 is missed: p99 rises 2.3 to 3.6 times,** against 9 to 123 times in 0.4.0, and moves take two to six times as long. [measurements.md](measurements.md#latency-in-many-moves-at-once) has the
runs. Only on 57 machines, where the joiners are a small part and the usual p99 is 117 ms, did the moves not show.

- On 2 cores, the worst windows are the first 30 s, while the move code is compiled. About twice the usual p99 remains afterwards. We suspect smaller batches, as every node gains peers.
- Moves do not use half of what clients leave of a link: 7-8 MB/s per joiner on 2 cores, where the CPU is the limit, and 10-45 MB/s on the virtual machines.
- Three earlier runs on 2 cores were not alternated with 0.4.0. They had 3.6 and 2.5 times the usual p99 on 1 Gbit/s, for 79 and 82 s, and 3.2 times on unlimited links, for 60 s.
- The highest rate while ranges move was not searched; [560,000/s held](measurements.md#while-ranges-move).

## Failures that remain unexplained

- In one run with 5 GB per node, both connections of one generator to one node stalled for 3 s, and 15,668 requests failed. That node served the other generator as usual.
  Later, two other nodes dropped their stores for a peer and delayed requests for 1.5 s. We suspect the tunnel: two of those three machines were lost some minutes
  afterwards. That also cost the third pair of runs with less CPU.
- With less CPU on one core, one request found a leaver's port closed, 2 s after it had left. A leaver exited once cluster clients had sent it nothing for a second, which
  a client with an outdated map and few slots there can satisfy. It [now waits](addresses-and-readiness.md#a-leaver-waits-for-idle-cluster-clients).
- The [run that never settled](fleet-on-real-machines.md#one-machine-against-040) was stopped 120 s after its launch, about a minute into the joins, on a host with a load of 66. Here that phase took 50-90 s on
  such small nodes, since joiners warm up for 30 s and the pacing stays near its minimum, and every run settled. So it was probably only slow.
