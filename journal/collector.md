# The collector: G1 instead of ZGC

## Problem

Nodes had used ZGC since [tail-latency.md](tail-latency.md), and three later comparisons kept it. They found G1 at most 7% cheaper, with pauses of up to 87-294 ms.
Since then, records have left the heap and requests are pooled, so a request allocates 170-230 bytes instead of 5.5 KB. What remains is cache and TLB misses on long-lived objects.
ZGC makes each of those dearer: it has a barrier on every load of a reference, references of 8 bytes, and a heap in shared memory, which gets no huge pages by default.

## Options

Three nodes of 4 cores with `--memory 4g` ran on a 32-vCPU EPYC virtual machine that ran nothing else. The collectors took turns, each on a new cluster, for closed loops of 2-3 s after 11 s of load.
A C generator checked only the key of each value. All rows have [direct client sockets](direct-sockets.md), and G1 and Parallel had huge pages but no other tuning.

| Collector | Pipelined, thousand requests/s | µs each | 1,152 connections | µs each | Pauses, ms |
|---|---|---|---|---|---|
| ZGC | 788, 1,053, 1,036 | 12.0, 9.3, 9.3 | 348, 372, 384 | 27.8, 26.1, 25.3 | |
| **G1** | 1,169, 1,284, 1,335 | 8.1, 7.5, 7.1 | 435, 414, 404 | 22.2, 23.2, 23.6 | 2-23 |
| Parallel | 1,360, 1,301, 1,293 | 7.0, 7.3, 7.5 | 399, 424, 413 | 24.2, 23.2, 23.6 | 5-32 |

So G1 raises the median rates by 24% and 11%. An earlier prototype on nodes of 2 cores found 20% and 14%. It also tried generational Shenandoah, which gained nothing, so the barriers
probably matter more than the page size. Parallel is no faster than G1, and its full collections stop everything.

G1's longest pauses were the first two under load, which copy the pools of requests. The launcher promotes survivors at once, and fixes the young generation at a third of the heap. We did not time those options alone.
The pools were [removed later](allocation.md), and survivors now get one more collection.

## Large values

Regions have 2 MiB, so an array of 1 MiB or more is never copied. `HeapPages` counts the unusable rest of a region, as it did for ZGC's pages. One run each, on a busy host:

| Load | ZGC | G1 | G1's pauses |
|---|---|---|---|
| Values of 1 MiB, nodes of one core with `--memory 2g` | 790 requests/s | 884; 963 with regions of 8 MiB | 186, of 8 ms on average and 46 at most |
| 28 clients with values of 0.3-8 MiB, slow readers and slow uploads, for 30 s at `--memory 600m` | No node failed | No node failed | 790, of 6 ms on average and 80 at most; one full collection |

Larger regions would leave the smallest heap only 48 of them. The JVM's count of used bytes omits the end of a region, so `HeapPagesTest` fills a heap instead.

## Moves and restarts

Four nodes of one core with `--memory 1g` and no warm-up served 25,000 requests/s on a busy host, through a kill and return, a rolling restart and a removal. In that one run, nine processes had 110 pauses, and no full collection.

| Pauses | Duration, ms |
|---|---|
| At the start of a process | Up to 48 |
| The first two under load, while the pools fill | 10-44. A warm-up should move these before `/ready`. |
| All later ones, also while ranges moved | 2-12, mostly 3-5 |

The slowest requests, of 130-230 ms, followed the returns of cold nodes, and no pause was that long. We have no comparison of p99 with ZGC through moves: six runs of `bench scenario churn`
exceeded the time limit that we had set, and printed nothing.

## Decision

G1 is the default above `--memory 512m`. `-XX:+UseZGC` in `TESSALINE_JAVA_OPTS` selects ZGC with its former tuning, for deployments that have CPU time to spare and watch p99.9, or store large values.
