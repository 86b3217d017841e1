# Twice Valkey's rate: what was reached

## Problem

On three nodes of 4 cores and a disk, an independent generator found 0.6.0 about level with Valkey, at twice its CPU time per request. We set four targets, and built `bench rates` to measure them.
[performance.md](../docs/performance.md#against-valkey-and-060) has the runs of the second attempt.

## Each change by itself

| Change | Pipelined peak | Unpipelined peak | CPU time at 11,250/s per node |
|---|---|---|---|
| [G1 with huge pages](collector.md) | +24% | +11% | -5% |
| [Direct client sockets](direct-sockets.md) | None | +14% | Not measured |
| Direct peer sockets | +5% | None | None |
| [Minimum turns](light-load.md), measured at 0.35 ms | Not active | Not active | -34% |
| 2 ms between small commits | Not active | Not active | -16% more |

## The first attempt

| Target | Result | Cause of the miss |
|---|---|---|
| 1,000,000 pipelined requests/s for 10 minutes, and twice Valkey | **Missed.** 750,000 stayed within 10 ms in three runs of 6 s, and 1,000,000 in one. Valkey held 500,000 in its one complete run, and was not offered more. | At 9.4-10.4 µs per request, that rate takes 80-87% of all 12 cores. No run of 10 minutes was made. |
| 500,000/s on over 1,000 connections, and twice Valkey | **500,000 missed.** 300,000 stayed within 10 ms in two of three runs, which is twice Valkey's 150,000. The peak is 1.6-1.8 times Valkey's. | Nine loops would have 18 µs per request. They took 19-21 on a faster host, and in a profile [the kernel had 61%](direct-sockets.md#what-is-left) of a loop. |
| Valkey's CPU time at 11,250/s per node, with a median under 1 ms | **Missed.** 92-110 µs against 92, at a median of 1.2 ms against 1.6-1.8. | Each of three loops pays [about 65 µs per turn](light-load.md). |
| 90% goodput at three times the peak, and within 10 ms after 5 s | **Goodput reached:** 1.12-1.31 M/s, above every other rate of this build in those runs. **Recovery missed** in three runs of 6 s. | Not found. 0.6.0 recovered in two of three runs. |

## What went wrong in the measurement

- To fit the runs into the machine's time, we turned the nodes' warm-up off, and 20 s of saturation did not replace it. The peaks that follow it are up to 37% below the rate served later, so the overload was about twice the true peak, not three times.
- For the same reason, the runs of 45 s at 1,000,000/s began on cold nodes, which served 720,000-784,000/s in their first 20 s. We kept no timeline, so we cannot say whether their p99 of 2 s or more comes from that start or from later stalls.
  The collector is not the cause: its pauses there had a median of 4-6 ms, and at most 21.
- The host matters more than any one change. On another, G1 and direct client sockets alone served 404,000-435,000 unpipelined requests/s to a busy-polling C generator, against 313,000-351,000 here.
- We did not run TLS, proxies or the baseline `820b05a`.

## The second attempt

It [replaced the pools by allocation](allocation.md), and measured warm nodes on a quiet host.

| Target | Result | Cause of the miss |
|---|---|---|
| 1,000,000 pipelined requests/s for 10 minutes within 10 ms | **Reached in one run, by 0.1 ms.** | |
| Twice Valkey in the same run | **Not established.** Valkey failed at 500,000/s in all three runs, and we offered it nothing lower. Its closed-loop peak is 70-80% of ours. | |
| 500,000/s on over 1,000 connections | **Missed.** 300,000 held in three runs, twice Valkey's 150,000; we tried no rate between 150,000 and 200,000. The peak is 1.6-1.7 times Valkey's. | The peak takes 27-29 µs, of 24 that all 12 cores would have. [The kernel](direct-sockets.md#what-is-left) has about 60% of a loop. |
| Valkey's CPU time under a light load, with a median under 1 ms | **Missed.** 93-103 µs against 91-97, at 1.2 ms against 1.5-1.7. | [The cost of a turn](light-load.md) |
| 90% goodput at three times the peak | **Reached:** 93-108% | |
| Within 10 ms after 5 s | **Missed in two of three runs:** 4.4 s, 5.2 s, and over 6. | No backlog remains: the seconds had a p99 of 8, 8, 10, 11, 8; of 11, 9, 48, 13, 11, 8; and of 6, 8, 12, 29, 15 ms. 70% of the peak is now about 1,000,000/s, at which one second in 13 exceeds 10 ms without any overload. The spikes of 29 and 48 ms are unexplained. |

Next steps:

1. Explain the 15 seconds above 25 ms in the long run, which reached 150-240 ms in a span of 40 s late in the run. No collection took over 8 ms, no share changed, and steal time was 0.1%. We suspect the shared disk; run a plain writer beside the cluster.
2. Time ba4ddb2b, the last commit with pools, against its successor on nodes of 4 cores.
3. Offer Valkey 250,000-500,000/s before its peak, and find out why it failed. Time TLS, which we still have not.
