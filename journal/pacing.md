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

## Still open

- Coordinators that neither send nor receive have no say in the rate.
- A node that is saturated leaves requests in its sockets, where no round measures them.
- Losing a third of the capacity during a move is tested only in the model.
- A source reads each value that is only in the log's file by itself. With values of 1 KB that was half of its streaming CPU time.
