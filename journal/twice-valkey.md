# Twice Valkey's rate: what was reached

## Problem

On three nodes of 4 cores and a disk, an independent generator found 0.6.0 about level with Valkey, at twice its CPU time per request. We set four targets, and built `bench rates` to measure them.
[A later section](#the-runs-of-the-second-attempt) has the runs of the third attempt.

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

## The third attempt

It gave Valkey [staggered rewrites](valkey-comparison.md#staggered-rewrites), and ran commit 61e42cfb on a host with almost no steal time, except for 4-9% in the third run of 0.6.0. [performance.md](../docs/performance.md#against-valkey) has the table.

| Target | Result | Cause of the miss |
|---|---|---|
| 1,000,000 pipelined requests/s within 10 ms | **Marginal:** 9.6, 12.7 and 12.9 ms for 20 s. The run of 10 minutes was not repeated. | The rate takes 82-85% of all 12 cores. The compiler ran for 140-227 ms in four of the five seconds above 14 ms that we sampled, and the disk was fast. |
| Twice Valkey in the same run | **Reached through Valkey's rewrites, and missed between them.** At a quarter of our rate, its p99 was 35-92 ms. Before its first rewrite, it held 750,000/s for 2 s in two of three runs. Strictly, only the first run has us within 10 ms, since we offered ourselves no lower rate. | Both take 8-10 µs per request near their peaks. |
| 500,000/s on over 1,000 connections, and twice Valkey | **500,000 missed.** 300,000 held in three runs. Valkey held 150,000 in one, and in three of the second attempt. The peak is 1.6-1.8 times Valkey's. | [The roofline](direct-sockets.md#against-the-roofline) alone takes 79-86% of all cores. |
| Valkey's CPU time under a light load, with a median under 1 ms | **Reached with `--data-loops 1`:** 72-76 µs against 91-97, at 0.80-0.82 ms. **Missed by default:** 102-111 µs at 1.2 ms. | [Three active loops](light-load.md#one-loop-meets-both-goals) |
| 90% goodput at three times the peak | **Reached in five of six runs;** 88% at 11% steal time | |
| Within 10 ms after 5 s | **Reached in two of three runs,** as the p99 of the next 10 s. Single seconds still exceed it, as they do without an overload. | [Steal time in the run that missed](overload.md#the-recovery-after-an-overload) |

| Change | Gain by itself |
|---|---|
| [A message on the unused peer connection](overload.md#a-handshake-every-two-minutes) | The p99 two minutes after a start fell from 45-101 ms to 12-21. |
| Turns of 0.1 ms for a single loop | The median fell from 1.7-2.1 ms to 0.8, and CPU time went from 63-75 µs to 72-76 (on different hosts). |
| [Allocation instead of pools](allocation.md#on-nodes-of-4-cores), now on 4 cores | 19-27% more requests per second |
| [Two malloc arenas](uncached-requests.md#on-a-disk-and-the-number-of-malloc-arenas) | No change in rate |

A temporary driver ran these phases of `bench rates`, without a read-back. Valkey's 18 logs were rewritten 18-19 times per run.

| System | Phases, after the preload |
|---|---|
| 0.7.0 | 4 s of saturation, 1,000,000/s for 20 s, the peak for 3 s; then unpipelined: 2 s of saturation, 300,000/s for 3 s, the peak for 2 s, and the light load for 3 s |
| With one loop, 300,000 keys and `--memory 2g` | 2 s of saturation, the unpipelined peak for 2 s, and the light load for 3 s |
| With TLS | 8 s of saturation and the peak for 3 s; then unpipelined: 5 s of saturation, the peak for 2 s, and the light load for 2 s |
| Valkey | Unpipelined: 150,000/s and the light load for 3 s each, and the peak for 2 s; then 750,000/s for 2 s, and 500,000 and 250,000/s for 20 s each |
| 0.6.0 | 4 s of saturation, 500,000 and 750,000/s for 5 s each, the peak for 3 s; then unpipelined as for 0.7.0, at 200,000/s |

- **0.6.0 failed 98,000-795,000 pipelined requests per phase in two runs.** Its first run had 12.9 ms at 750,000/s. We did not keep the errors; it has a known loop of redirects for commands across slots. The second attempt's runs of 0.6.0 are the better comparison.
- Valkey's unpipelined 150,000/s came right after its preload, which may be why it was worse than in the second attempt. We tried no pipelined rate between 75,000 and 250,000/s through its rewrites, nor a disk per node.
- The baseline 820b05a peaked at 113,000 pipelined and 80,000 unpipelined requests/s, and took 252 µs per request under the light load, at a p99 of 8.1 ms.
- TLS keeps 71-79% of the pipelined peak, and 54-59% of the unpipelined one. It cannot use the direct sockets. We did not profile it.

What remains, all of it too large for this release:

1. Move connections between loops, so that a lightly loaded node uses one.
2. Send replies from a thread on the commit thread's core, for up to a fifth more unpipelined requests.
3. Run an overload within the warm-up, and repeat the 10 minutes with the compiler's log.
