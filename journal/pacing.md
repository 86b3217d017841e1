# Pacing background work

## Problem

In 0.4.0 a node timed a barrier through its own queues against a fixed 4 ms, and never streamed below 150 MB/s. That is more than a link of
1 Gbit/s carries, and the barrier crosses no link. On real machines, catch-up and joins caused refusals with CPU to spare. The goal is a p99
within 1.5 times the usual, while moves use half of what clients leave.

## The rule

Figures marked *model* are simulated: `StreamingRateTest` has one queue that clients fill to 70%. They are the worst 10 s window's p99 over the usual one.

| Question | Options | Choice |
|---|---|---|
| Signal | Local queues miss links. A mean of rounds hides the few that wait for a moving range. | Rounds and local stores, per 20 ms, each weighted by its duration |
| Bursts | A chunk of 1 MiB holds a link of 1 Gbit/s for 8 ms at any rate, and eight started at once. | Chunks follow the rate, and are charged when they start. |
| Chunk size | At 2 ms of the rate, 14 MB/s took a tenth of each control loop. | The delay scale plus 2 ms, so at least 5 ms |
| Baseline | Learning it whenever the node's own rate is low lets it creep up: 1.65 at 1 Gbit/s and 3.6 at 200 Mbit/s, in the first window (model). | Quiet periods at the same wall time on all nodes: 1.66 and 1.56 over six windows, together with half the tolerance. They cost 6% of the rate. |
| Tolerance at 50 MB/s | 0.13 of the delay scale: 1.63 and 1.62 (model) | 0.08: under 1.5 |
| Stalls with another cause | On a shared host they cut the rate from 46 to 5 MB/s for tens of seconds. | A quick return to the recent mean, and the congestion of quiet samples does not count. Not measured apart. |
| A lasting delay with another cause | A median of seven blocks held joins at 2-5 MB/s for 40 s on 30 machines, where the sources were also overloaded. | Two high blocks in a row raise the baseline. |

A node that starts while another streams has learned too high a baseline. In the model it took ten times the other's rate at first, and under five
times after 80 s.

## Results

Three alternated runs against the same code with the old pacing and the old repair, by `bench streaming` and `bench scenario kill-node --outage 15` on three nodes of 3 cores, at 130,000 and 120,000 requests/s.
Three benchmarks ran at once, on separate cores.

| On links of 1 Gbit/s | Before | After | Goal |
|---|---|---|---|
| Join, p99 over the usual | 4.6, 4.1, 3.1 | 1.6, 2.2, 1.7 | 1.5 |
| Join, MB/s | 58, 67, 66 | 38, 47, 34 | |
| A node returns, worst second's p99 over the usual | unfinished within the run, 21, 11 | 5.0, 10.3, 2.5 | 2 |

**Both goals are missed.** In an earlier join, the 90th percentile of rounds in quiet periods and on coordinators that streamed nothing also doubled,
so a part of the delay probably does not depend on the rate. Those nodes were recompiling the request path, and moving ranges make batches smaller.
The return's figure includes the slots that go back to a cold process. [moves-under-load.md](moves-under-load.md) separates these causes.

On 30 machines with the first version, a node that was down for 36 s caught up in 45 s at 16-38 MB/s, with no refusal (one run).

## An absolute objective

The rule above tolerates 0.24 ms over the baseline at 50 MB/s, whatever clients would accept, and ignores that a range has two copies. With 4 GB per node and 33,750 requests/s,
six joins and leaves of 0.6.0 ran at 17-71 MB/s with a p99 of 7.2-10.1 ms. A fixed minimum of 100 MB/s gave 66-79 MB/s at 8.3-10.1 ms. A prototype that sent files
unpaced raised p99 from about 4 ms to about 40.

A sample now counts as congestion only if it exceeds both the old tolerance and its part of `--latency-objective-ms`.

| Question | Options | Choice |
|---|---|---|
| Replace the relative rule? | With the objective alone, a cluster whose usual p99 is 25 ms would move at 2 MB/s. | Both rules. The old one decides where the objective is missed anyway. |
| Minimum rate | A fixed 250 MB/s suits 150 GB, but exceeds a link of 1 Gbit/s and disturbs small nodes for nothing. | The node's size on disk per 10 minutes |
| Force the minimum? | Above the capacity of a link, a forced rate fills its queue until requests fail. | Below the minimum, the objective is 50 ms. |
| Nodes behind proxies | They time no rounds. Stores show the disk, but not reads, the CPU or the link. | Also disk reads, the lateness of the data loops, and a ping to two peers per sample |
| Quiet periods | They cost 6% of the rate, and serve only the relative rule. | Skipped above 32 MB/s while every baseline is within the objective |

The gain of the objective by itself was not measured on real processes. Simulated, by `StreamingRateTest`; the p99 is that of one round:

| Model | MB/s | p99, ms |
|---|---|---|
| Each 100 MB/s adds 1 ms; the old rule | 50 | 1.9 |
| The same, with the objective | 420 | 5.6 |
| A link of 125 MB/s, of which clients leave 88 | 83 | 7.8 |
| The same behind proxies | 66 | 3.6 |
| A minimum of 500 MB/s on a link of which clients leave 38 | 35 | 36 |

The first minimum only relaxed the objective below it. Each overshoot then threw the rate far under it, and 200 MB/s gave 180. The strict objective now lowers the rate no further than the minimum.

The comparison of nodes for slot shares had the same blind spot: without rounds on any peer, it tolerated 40 ms. Nodes that coordinate nothing now compare their stores, disk reads and loop waits.

### Five joins and two leaves, against 0.6.0

**One attempt gave no latency figure.** It ran both releases side by side on seven nodes of one core, at 70% of the closed-loop peak. The host took 20% of the CPU time, and the steady p99 was over 800 ms in both.
That rate is also too high: the goal means 70% of the highest rate at a p99 of 10 ms.

The threads' CPU time does not support the suspicion against cleanup compactions. These are seconds per 10 s, summed over the seven first nodes, with 0.2 GB on each:

| Threads | 0.7.0, before | During the moves | 0.6.0, before | During the moves |
|---|---|---|---|---|
| Control loop | 2 | 7-9 | 2-3 | 8-10 |
| Optimizing compiler | 3-5 | 5-9 | 3-5 | 5-8 |
| Scans | under 1 | about 2 | under 1 | about 1 |
| Compactions | under 1 | up to 2 | under 1 | under 2 |

In a profile of two nodes without a warm-up, a fifth of the control loop's samples were in `SlotAssigner`, and a sixth in `RangeCommitter`. No lower rate reduces those. The objective also permits a p99 of 10 ms, which is twice a usual one of 5 ms.
So the next measurement should use the command in [measurements.md](measurements.md#latency-in-many-moves-at-once), and also `--latency-objective-ms 0`.

### Five joins and two leaves on a quiet machine

Six nodes of two cores ran on tmpfs, on commit be7e1fe6; [performance.md](../docs/performance.md#joins-and-leaves) has the command. Their closed-loop peak was 948,000/s, and one search found 359,000/s at a p99 of 10 ms. The load was 70% of the latter.
The host withheld under 0.3% of the CPU time in both runs, and no request failed.

| Steady p99 | p99 per 10 s, in ms; the moves begin in the fourth | Worst window | Worst second |
|---|---|---|---|
| 5.4 ms | 4.9, 4.4, 4.5, 9.1, 14, 9.6, 5.6, 4.2 | 2.55 times | 20 ms |
| 5.4 ms | 4.5, 4.2, 5.5, 10, 12, 8.0, 4.6, 3.5 | 2.30 times | 16 ms |

**The target of 1.5 is missed.** p99 is high only during the 29 s of transfers, and not while the joiners warm up or afterwards with nine nodes. The busiest node then used 1.85 of its two cores, against 1.69 before.
The default objective of 10 ms is already 1.85 times this steady p99, so the pacing does not aim for the target. Whether `--latency-objective-ms 0` reaches it was not measured.

## Still open

- Coordinators and proxies that neither send nor receive have no say in the rate, so the objective is not measured at the client.
- A node that is saturated leaves requests in its sockets, where no round measures them.
- Losing a third of the capacity during a move is tested only in the model.
- A source reads each value that is only in the log's file by itself. With values of 1 KB that was half of its streaming CPU time.

## The rules of 0.7.0

Moves, catch-up, repair and backups share one rate per node and direction, which yields to clients. Where they compete, transfers get seven eighths of it.

| Situation | Rate |
|---|---|
| No client request for 2 s | `--stream-rate` |
| Requests meet `--latency-objective-ms`, or take their usual time | Starts at 8 MB/s, and nearly doubles every second |
| They exceed both, whether because of a link, the CPU or the disk | Falls until they recover, but not below 2 MB/s |
| A range that the node transfers has two copies | At least the node's size on disk per `--rebuild-deadline-ms`, unless that takes requests beyond 50 ms |

A node times the rounds that it coordinates, the stores and disk reads that it serves as a replica, and the waits for its data loops. If proxies coordinate, it
also pings two peers every 20 ms to see the queue of its link. Each of these may take 30-45% of the objective. It is a target, which the node cannot check at the client.

To learn the usual time, nodes with clients drop to 2 MB/s for 0.6 s in every ten, unless they stream fast within the objective. A lasting delay with another cause
therefore slows moves for about 20 s. Where client latency matters more than the duration of a move, set the objective to 0.
performance.md has the latency and the speed of moves.
