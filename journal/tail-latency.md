# Tail latency through failures

## Problem

At commit e5d5481 no request failed through a fault, but p99.9 reached 27-378 ms, and 1.8 s in a rolling restart, against a
goal of 25 ms. One steady run in three also had a p99 near 70 ms instead of 7. We blamed cold code and hedging. There were
seven causes, and hedging was not one of them.

Unless a row says otherwise, figures here are single runs of `bench fleet` or `bench scenario` on six nodes of 2 cores at
about 150,000 requests/s, on a virtual machine whose speed drifted by up to 50% within minutes. Only large differences mean
anything. [performance.md](../docs/performance.md) has the final figures. What found the causes was a p99 timeline at
100-500 ms beside CPU time per thread, the JVM's safepoint and deoptimization logs, and a real-time probe of each CPU and of the
disk.

## Causes, and what each fix gained

| Cause | Evidence | Fix | Its own gain |
|---|---|---|---|
| Halted virtual CPUs resume late | 90 s of steal time in a 70 s run | None in the product; `bench --keep-cpus-awake` | Steal time 6 s; median from 7.2-8.0 to 2.4 ms (three nodes, two runs each). None on a quiet host. |
| `MADV_POPULATE_WRITE` of 64 MiB of log held the process's memory map lock | Stalls of 200-300 ms, as long as the checkpoint thread's bursts, with no stall of CPU, disk or collector | One call per 2 MiB | Slowest request after the warm-up, at up to 350,000/s: from 133-285 ms (five runs) to 55 ms. This is the likely cause of the unrepeatable p99. |
| G1 pauses | Median 10 ms, and 30-294 ms in a young process | ZGC | Steady p99.9 from 39-150 to 12-18 ms (three nodes, side by side). CPU per request equal within the noise in five pairs of runs. |
| Cold code | 10-17 s of compiler time per node | `WarmUp` | p99 of a new cluster's first seconds at 150,000/s: 12-23 ms after a warm-up (four runs), 488 ms without |
| A replica that stores late still answers queries first | By reading the code | `LagDetector` | Not measured alone |
| Queues for a silent peer touch new memory, and then flood it | By reading the code | At most 256 queued frames | p99.9 while cut off from 40 to 17 ms, and in the heal from 186 to 90 ms, with other small changes between the runs |
| Four loops on four cores leave none for storage and the collector | CPU use did not fall with the rate | Three loops per four cores | At 450,000/s on three nodes: from 16.9 to 14.1 µs per request, at equal p99 |

The slow-disk fault itself was too weak. It delayed `fsync` and `fdatasync`, which the log never calls, so it slowed only
tables and metadata. It now delays `O_DSYNC` writes too.

## The warm-up

A slow start would protect a restarted replica, since nobody waits for a third store. It cannot protect a joiner, which is in
write quorums at once, or a coordinator whose clients all return at `/ready`. An ahead-of-time cache needs a training run for
each JDK build, and holds profiles but no code. Neither was built. So the node runs a throwaway cluster inside itself.

| Version | Result |
|---|---|
| 8 s, fixed | Rolling restart p99 67-410 ms. Catch-up used the time, and the compiler worked for 7 s more after `/ready`. |
| Until the compilers are idle | p99 33-41 ms in three restarts, and 368 ms in one that reached the limit of 30 s, since the synthetic load starved the compiler |
| Synthetic load half of the time | 12-16 s on four cores |
| Two loops, reconnections and bursts of 1,500 commands | Sites deoptimized in the 8 s after the warm-up: from 57 to 22 and 30 |

At first every process warmed up. That delayed `init`, and the restart of a whole cluster, for no client's benefit. A restart
now warms up only if peers are sending it requests.

## Tried and dropped

| Attempt | Result |
|---|---|
| No speculative compilation (`PerMethodTrapLimit=0` and related options; commit c6774d6) | Deoptimized sites fell from about 60 per run to 2. But it cost 10-20% of CPU, and at 450,000/s on three nodes p99 was 24 ms against 6.3. |
| A lower priority for compiler threads | No gain: p99 8.6 against 8.8 ms |
| A higher priority, or 0.3 ms time slices, for loops and the commit thread | No gain: 8.3 and 8.7 against 9.4 ms |
| Loop turns of 500 µs or 1 ms instead of 250 µs | CPU per request 42 and 28 µs against 48, but a median of 4.0 and 6.3 ms against 2.9. Pacing from 15,000 messages/s instead of 30,000 stayed; a variant that paced from 10,000 gave 48 µs instead of 60, at the same median. |
| One loop on two cores | p99 29 ms against 9, in a slow period of the machine |
| Generational Shenandoah | No better than ZGC on four machines, and not in every JDK |
| A young collection every second | Worse p99 on four machines of four than none with a pre-touched heap, and about 2% of a core when idle. The interval is 5 s. |

Two wrong guesses for the 200 ms stalls were the shared disk and TCP: BBR probes its round trip for 200 ms, and we saw zero
windows. The stalls remained under Reno; the zero windows were their effect.

## What it cost

Alternated with e5d5481 twice, on three nodes of 4 cores with 500,000 keys, the closed-loop peak fell from 458,000 and 492,000 to
434,000 and 417,000 requests/s. We did not attribute that to one change.

## What was left in 0.2.0

**Five joins with two leaves.** p99 fell from 582 to 117 ms, against a goal of 15. While the moves run, C2 takes 30-65% of a core
on each old member, and the control loop up to 20%. These were single runs on a busy host:

| Attempt | Nodes, requests/s | p99, ms |
|---|---|---|
| Default settings | 1 core, 30,000 | 97 |
| `--stream-rate 20m` | the same | 153: the moves only last longer |
| Every founder restarted, and so warmed up, first | 2 cores, 100,000 | 147, and 157 refusals. C2 was as busy, so one small join in the warm-up does not cover this code. |
| Compiler threads at nice 15 | the same | 104 |

**Restarts.** Each restart raises the median for one second, while the node reads its log. With one disk for all nodes, reads of
16 MiB had blocked the others' syncs for 30-70 ms; reads of 1 MiB took a rolling restart's p99.9 from 50-98 ms to mostly 15-22 ms,
together with the last change to the warm-up. Five phases of 28 still had a spike of 31-223 ms on a quiet host, none in both runs,
and we have no timeline of them.

## Joins and leaves in 0.3.0

The compiler was the wrong suspect. On machines of their own, nodes of 4 cores had a p99 of hundreds of milliseconds with more than a
core idle, and compiling without speculation changed nothing (261 against 265 ms). Logging each round that waited for its timer, and CPU
time per node, found three other causes.

| Cause | Fix | Its own gain |
|---|---|---|
| A coordinator without a role asked the token map's targets, which own nothing yet, on every request | `OwnerHints` | p99 from 1,963 to 262 ms (2 cores, 110,000/s, one run each) |
| Slot hints named neither joiners nor leavers, so four founders coordinated for eleven nodes. The scenario never sent a request to a joiner, even a NORMAL one. | Hints name joiners, and the scenario follows them | Not measured alone. Before, founders' loops took 88% of a core and joiners' 36%. |
| All racks moved their ranges in token order, so a range was often pending in two. Its writes then wait until a pending node accepts stores, about 90 ms, and so does the pipeline behind them. | Racks start a third of the ring apart | From 136 such waits to 20 (25,000/s, one run each). No gain in p99 beyond the noise. |

On eleven virtual machines at 100,000/s, whose tunnels give a steady p99 of 55 ms, these runs followed each other. Each figure is the
worst p99 of two generators over 65 s (75 s in the first run).

| Run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Code | First two fixes | The same without speculation | 0.2.0 | 0.2.0 | All three, joiners named after 10 s | 0.2.0 | All three | All three |
| p99, ms | 265 | 261 | 825 | 747 | 586 | 1,035 | 289 | 622 |
| Failed requests | 0 | 0 | 0 | 12 | 0 | 9 | 0 | 0 |

The new builds also had the pacing change that [overload.md](overload.md) describes as dropped. We did not find what remains there; the streams
share the tunnels.

On one machine with 2 cores per node, the host decides. With 1-4 virtual CPUs withheld, five runs with the new scenario had a p99 of
0.8-3 s and 512 to 23,796 failed requests, even at 25,000/s. In the two that we examined, all failures were at joiners, which
are now exposed to clients while they compile and touch new memory. A delay of 10 s before naming them did not prevent that, and was dropped.
Minutes later the same build had a p99 of 23 ms and no failure.

| Further attempt (2 cores, 110,000/s, old scenario, one run each) | p99, ms |
|---|---|
| None | 362 |
| No speculative compilation | 211 |
| And nice 12 for the compiler, the control loop and storage's background threads | 55. Not built: a starved control loop delays heartbeats and safepoints. Without the control loop, a run on a busy host gained nothing. |
| No speculation, and one data loop | 760 and 1,255 |

The machine's disk stalls for 22 ms every 10 s, also with no node running. That alone puts p99.9 near 20 ms.
