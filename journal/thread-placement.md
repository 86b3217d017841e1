# Thread placement

## Problem

Three nodes of 4 cores peaked at 1.0-1.3 M requests/s, but held a p99 of 10 ms only up to 510,000-600,000. We suspected the collector and the
key count's scans.

A timeline of p99 per 50 ms, beside each thread's run time and run-queue time from `/proc/PID/task/*/schedstat`, showed otherwise. At
750,000-900,000/s the median was 3 ms, and spikes of 30-40 ms came several times per second, most of them without any burst of CPU time. The
commit thread spent a fifth of its runnable time in a run queue, although one of the four CPUs was free on average. Our reading is that the kernel wakes it,
or a loop, on the CPU of another busy thread, and leaves it there. We did not trace the scheduler.

## What was tried

The placement was changed from outside every 5 s within one run, so all modes of a table share the process, the compiled code and the host. Figures are
p99 in ms, one per period, on a quiet 32-vCPU EPYC machine with 1 M keys and `--memory 3g`.

| Placement, with `--keep-cpus-awake` | 750,000/s | 900,000/s |
|---|---|---|
| None (first run) | 18, 22 | 34, 26 |
| Only the loops pinned | 35, 16 | 152, 34 |
| Background threads `SCHED_IDLE` | 13, 9.5 | 11, 9.3 |
| Loops pinned; all others on the fourth CPU, the background at nice 10 | 6.2, 4.8 | 7.6, 5.5 |
| None (second run) | 14, 5.8 | 21, 6.0 |
| Background at nice 10 | 6.6, 5.5 | 8.5, 6.9 |
| Loops and commit thread pinned, background `SCHED_IDLE` | 4.5, 4.1 | 5.6, 4.4 |

The idle-priority loops of that option could have been the cause, so we repeated it without them, at 950,000/s:

| Placement | p99 |
|---|---|
| None | 22, 65, 52 |
| Background at nice 10 | 40, 25, 36, 24 |
| Loops and commit thread pinned | 9.6, 239, 39 |
| Both | 8.1, 10.6, 13 |

The first 15 s of that run, and a whole run before it, are left out. Their cold nodes fell behind during host contention and then served only 510,000-630,000/s
under every placement, at 16 µs per request, with the control loop four times as busy as usual. We suspect the window, which had learned its base latency while cold,
but did not profile that state. After the window's base was made to fall at once, cold nodes that were offered 2,000,000/s served 1,020,000-1,110,000 (one run, on a host that peaks near 1,150,000).

So both halves are needed. Pinning only the loops is the worst choice, because the commit thread then waits behind a loop that cannot move. With
both, 1,200,000/s had a p99 of 6.7, 8.9 and 94 ms. Confining the background to the fourth CPU gained nothing more, and would limit compactions and moves to one core.

[tail-latency.md](tail-latency.md) had tried lower priorities alone, on nodes of 2 cores at a sixth of this rate, and found nothing. Its verdicts on
collectors were reached with these spikes in every run.

## What is built

`ThreadPlacement` pins only if the process has exactly one CPU per busy thread, and no quota. With more CPUs, several nodes on one machine would all pick the
same ones. Nodes of 8 cores were not measured with pinning.

- **The compilers keep their priority for 30 s.** At nice 10 from the start, an overloaded cold node still ran slow tiers of `LogEntry` after 45 s, and served
  560,000-750,000/s against 810,000 (on a busy host, with more steal time in the former runs). Later, a burst of C2 at nice 0 takes half of a loop's CPU.
- **The sync thread shares the commit thread's CPU.** It had waited behind a loop for a sixth of the time. At 1,100,000/s, about 95% of that host's peak, this and the
  compilers' priority together took the median p99 of ten periods from 36 to 13 ms.
- **The control loop keeps its priority,** since its heartbeats must not wait behind other processes. Lowering it gained nothing in those runs.
- **`SCHED_IDLE` was not chosen,** because a saturated node would starve its collector.
- A thread inherits the affinity of its creator, and pools, the JVM and RocksDB start threads on demand. One scan per second corrects all of them.

On 2 cores, one pinned loop peaked at 710,000-747,000/s and 5.2-5.5 µs, against 603,000-690,000 and 6.4-7.5 µs with two unpinned loops (500,000 keys, two runs each).
One of its three open-loop runs could not hold 500,000/s, which two loops always did, and TLS or reads alone would leave a core idle. Two loops stay the default.

## What still limits a full minute

The periods above lasted 5 s, and flattered the result: the same build holds a p99 of 10 ms for 60 s only up to [lower rates](measurements.md#throughput-of-050).
We took the same timeline again, with 2 M keys, `--memory 8g` and a fifth of the read keys in `MGET`s.

- **At 650,000/s,** p99 was 5.4 ms. Most 50 ms windows above 7 ms held a checkpoint (10 ms of CPU time, once per second), a minor collection (15-20 ms, every 5 s) or
  a compilation (up to 100 ms). Each takes time from a loop, since a node has no idle CPU.
- **At 950,000/s,** p99 was 57 ms, and no background thread explained the long episodes. One or two of the nine loops were at 95-99% for seconds while others were at 70%, and
  the roles moved between CPUs. Loops have equal connections, so we attribute this to virtual CPUs whose speed varies. A connection cannot move to another loop.

A loop can shed only the queries that it serves for its peers, and that choice is all or nothing, so we suspected an oscillation. These modes took turns every 3 s, five times
each, in one run at 830,000/s on a host that was then near saturation.

| Choice of the peer that gets a query | 50 ms windows with a p99 over 10 ms |
|---|---|
| As released: the next rack, unless it missed the hedge delay, lags or stores clearly slower | 60% |
| Without the comparison of stores | 53% |
| Always the next rack | 53% |
| Without that comparison, and half of the keys to each peer | 67% |
| Without that comparison, and a hedge delay of at least 20 ms | 82% |
| A share of the keys that follows the stores' round trips in steps of 1/64, in place of that comparison | 50% |
| That share alone, without any penalty | 39% |

One mode's median p99 varied fourfold between its own periods, so only the last row may be a gain. It gives up the penalties that take a paused or slow peer out of the path
within milliseconds, and was dropped. Moving connections between loops is the untried remedy.

## Two loops on two CPUs

A node on exactly two CPUs now pins one loop to each, and leaves the commit thread free. Nodes that share those CPUs each put one loop on either, so they stay balanced. Small nodes, and nodes under a quota, are not pinned.
The evidence is from pinning 0.6.0 from outside, alternated within one run on tmpfs. The pipelined peak rose by 13% for 5% less CPU time per request. At 135,000 unpipelined requests/s,
write p99 fell from 23 to 13 ms. We did not repeat that with the code as built.
