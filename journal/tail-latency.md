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

## What is left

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
