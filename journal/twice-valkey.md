# Twice Valkey's rate: what was reached

## Problem

On three nodes of 4 cores and a disk, an independent generator found 0.6.0 about level with Valkey, at twice its CPU time per request. We set four targets, and built `bench rates` to measure them.
[A later section](#the-runs-of-the-second-attempt) has the runs of the second attempt.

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

## The runs of the second attempt

These figures are for commit b15acc56 of 0.7.0, on three nodes of 4 cores with 1 M keys, at up to 1% steal time. The checker found no violation in any run.

**1,000,000 pipelined requests/s for 10 minutes had a p99 of 9.9 ms,** in one run, with a median of 3.5 ms, 9.5 µs of CPU time per request and no failure.
There is no margin: p99 exceeded 10 ms in 45 single seconds, p99.9 was 98 ms, and the slowest request took 258 ms.

```sh
bin/tessaline bench fleet --keys 1000000 --threads 9 --mget-fraction 0.2 --rate 1000000 --warm-up 15 --duration 600
```

That build, 0.6.0 and Valkey with six primaries also took turns three times, for **6 s per rate**. Cells have the p99 in ms of each run, and then CPU µs per request.

| Load | Requests/s | 0.7.0 | 0.6.0 | Valkey |
|---|---|---|---|---|
| Pipelined, with `MGET`s | 500,000 | | 6.2, 6.0, 6.5; 17-18 | Overloaded three times |
| | 750,000 | | 10.2, 9.2, overloaded; 13 | |
| | **1,000,000** | **8.5, 8.4, 8.3**; 9.6-9.8 | | |
| | 1,250,000 | 14, 11, 11; 8.2-8.6 | | |
| 1,152 connections, one request each | 150,000 | | | 8.2, 7.3, 7.1; 35-37 |
| | 200,000 | | 8.4, 28, 5.9; 47 | 66, 21, 49; 30 |
| | **300,000** | **6.5, 7.9, 4.6**; 32 | Overloaded three times | |
| | 400,000 | Overloaded three times | | |
| The same, at the fleet's rate per node | 33,750 | 4.4, 4.4, 4.3; 93-103 | 2.2, 2.1, 2.0; 192-198 | 4.0, 3.2, 3.7; 91-97 |

| | 0.7.0 | 0.6.0 | Valkey |
|---|---|---|---|
| Median at 33,750/s, ms | 1.18, 1.19, 1.17 | 0.47, 0.49, 0.46 | 1.74, 1.54, 1.63 |
| Pipelined peak, thousand requests/s | 1,369, 1,479, 1,441 | 1,123, 1,074, 1,149 | 1,088, 1,036, 1,046 |
| Peak of 1,152 connections | 339, 344, 362 | 257, 261, 293 | 202, 204, 222 |

- **The pipelined peak is 1.3-1.4 times Valkey's.** Valkey fell behind at 500,000/s right after its peak, perhaps while it rewrote its logs, and was offered no lower rate. On another machine it held 500,000 at 5.9 ms.
- **Offered three times its peak,** 0.7.0 served 108%, 93% and 101% of it. At 70% of the peak afterwards, the first full second had a p99 of 8, 11 and 6 ms, but later ones up to 11, 48 and 29 ms.
- The [baseline](baseline.md) 820b05a, in one run with 300,000 keys, peaked at 148,000/s, and took 285 µs per request at 33,750/s, at a p99 of 15 ms.

```sh
bin/tessaline bench rates --systems tessaline --warm-up 10 --duration 6 --pipelined-rates 1000000,1250000 --unpipelined-rates 300000,400000
```

For the others, pass `--systems "0.6.0=$(bin/build-commit 4030313c)"` or `--systems valkey --warm-up 5`, with their rates. The journal has [the missed targets](twice-valkey.md).
