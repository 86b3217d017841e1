# Latency while a node is down, returns or is slow

## Problem

After the fix that ends [fleet-on-real-machines.md](fleet-on-real-machines.md#one-machine-against-040), the worst second of a return or a rolling restart
still had 4-12 times the steady p99, against a goal of 2. Redirects sometimes exceeded five hops.

All runs had three nodes of 2 cores and the generator on one 8-vCPU virtual machine. What found the causes was a timeline at 50 ms beside each thread's run
time and run-queue wait, the JVM's collection and deoptimization logs, and a temporary log of who had answered each slow round.

**While one replica does not vote, no hedge hides a stall of the other two.** Nearly every remaining spike was on a healthy peer, and not on the cold node.

## Causes, and what each change gained

Unless a row says otherwise, its figures are for a return after 20 s at 120,000 requests/s, with a steady p99 of 6-12 ms.

| Cause | Evidence | Change | Its own gain |
|---|---|---|---|
| A peer's heap grew when it fed the catch-up. | From 300 to 714 MB, in the seconds of the spikes. The first use of 2 MiB takes 5-6 ms on these machines, against 0.07 ms for a second use, and counts as run time. | Touch up to 2 GiB of heap at the start. | Worst second on three machines from 80, 97 and 44 ms to 34, 28 and 25 ms. The start takes 2 s longer with 768 MiB. |
| Peers kept trying the unfit node with queries. | With a quarter of its CPU, it slowed its peers so much that it counted as their equal, and raised its share again. | Queries avoid a replica in proportion to the share that it has given up. | That row from 2.6 times the steady p99 (one run) to 1.6-1.9 (three runs), together with the choice of the faster replica, which landed beside it. None that we could see in a return. |
| The return took branches that the compiled request path had never seen. | Both peers compiled for a second, with a p99 of 20-45 ms. | The warm-up restarts a scratch node. | Deoptimizations per peer in the first 5 s from 10-17 to 5-6 (one run). A first attempt, whose restart fell in a pause of the scratch cluster, gave 4-15. |
| ZGC marked the whole heap every 9 s. | Each spike of an outage had 110-140 ms of collector time on one peer. | `-XX:-ZProactive` | Major collections per peer and run from 11-20 to 7-8, start included (two runs each). Steal time hid the effect on p99. |
| Coordinators copied every store for the dead replica, and dropped it 250 ms later. | The peers' allocation rate doubled in the outage. | No backlog for a replica that is DOWN. | A peer's allocation in the outage from 34 to 13 MB/s (one run each). No gain in p99 beyond the noise. |
| Two nodes whose newest maps differed about a third node's slots named each other. Redirects of dependent writes have no rate limit. | By reading the code; `SlotHintsTest` builds the case. | Redirect only if the settled map names the same node. | Runs of joins and leaves had 70 and 1 such failures before, and 2 in 423 M requests on 30 machines afterwards. |
| Gossip among 30 nodes, and their next update, can outlast the settling time of 0.5 s. | By reading the code | 1.25 s, unless the node sheds load | Not measured alone |
| A restart skipped its warm-up if no peer had connected within 300 ms. | `WarmUpIT` failed on a busy machine. | It asks four peers for their load. | Not measured |

A non-voting owner also refused all stores during its catch-up, and so had to fetch those too. It now keeps them; we did not measure that alone.

## Faults of the measurement

- **`--keep-cpus-awake` causes spikes on this kernel.** In spikes of 40-80 ms, all threads of a node waited for one CPU while the idle loop ran on its other one. Without
  it the search found 169,000-352,000 requests/s at a p99 of 10 ms, where it had found 82,000 and 219,000 on an earlier build. But steal time then ranges from 0 to 40% within one run.
- **A node stayed in its backoff from the previous fault,** so a slow link once failed no request. Each event now lasts until all shares are full.
- **Seconds without any fault also miss the goal at times.** The scenario prints that control.

## Tried and dropped

| Attempt (worst second of the return, in ms) | Result |
|---|---|
| Time slices of 0.5 ms for the loops and the commit thread | 58-239 in four runs, against 31 and 47 |
| Compilers and collector at `SCHED_IDLE` | 213 and 311 |
| The same at nice 10 | 13-90, within the noise |
| Each of two loops pinned to a CPU | 53 and 90 |
| One pinned loop, and the commit thread on the other CPU | 99-179: one loop cannot take half as much again. |
| Fewer allocations in `SlotAssigner` | 9.2-10.3 against 10.5-12.3 ms per cold map, which was not worth the code |
| Cheaper catch-up at the source | Not built. It took a tenth of a core, and its allocation no longer grows the heap. |

## The slow link

A link that drops to 20 Mbit/s carries a twelfth or less of its node's load. The node sheds after about 3 s, and by then the generator has queued 30,000-170,000 requests for it.
Either a connection times out, and all of them fail although nine in ten were never sent, or each crosses the slow link to get its `MOVED`, which takes 10-20 s.

A faster detector was not built. Replies keep their order, so by our estimate the first `MOVED` would still wait about 2 s behind the commands already admitted, and
stalls of that length are common on crowded hosts. Replacing `NOQUORUM` by `MOVED` could reorder writes.

## Results

Each of six machines ran four series in this order: an earlier build, 0.4.0, and two late builds. Three had links of 1 Gbit/s. Each series first searched for its own highest rate
at a p99 of 10 ms, and then ran all events at 70% of it. Where that gave under 30,000 requests/s or the search failed, it ran at 30,000: twice for 0.4.0 and once for a late build.
The earlier build lacked the changes to ZGC and the backlog. Figures are the median and range of the worst window's p99 over the steady p99. No run had a violation.

| Event | 0.4.0, 30,000-81,000/s | Earlier build, 78,000-246,000/s | Late builds, unlimited links, 40,000-157,000/s | Late builds, 1 Gbit/s, 30,000-253,000/s |
|---|---|---|---|---|
| No fault | 1.5 (1.5-5.9) | 1.5 (1.3-2.2) | 1.6 (1.3-2.3) | 1.8 (1.4-2.4) |
| New cluster | 164 (47-227) | 2.0 (0.3-8.0) | 1.8 (1.0-3.0) | 1.5 (0.6-21) |
| Returns after 60 s | 8.8 (3.5-17) | 5.5 (2.5-22) | 5.1 (3.2-15) | 3.9 (1.8-652) |
| Rolling restart | 15 (3.7-6,004); once 9,624 failures | 7.7 (1.8-35) | 7.1 (3.1-621) | 8.0 (1.1-474) |
| Killed | 1.5 (1.2-1.9) | 2.1 (0.7-25) | 1.6 (1.4-4.8) | 4.5 (0.7-17) |
| Paused | 0.8 (0.6-1.4) | 1.1 (0.6-8.0) | 1.2 (0.6-2.3) | 0.9 (0.3-5.7) |
| Cut off | Still failing after 10 s in four runs | 1.3 (0.4-12) | 2.1 (1.3-353) | 2.3 (0.2-372) |
| Slow disk | 4.0 (0.9-5.8) | 1.1 (0.7-26) | 1.6 (1.3-1,083) | 3.0 (0.2-78) |
| A quarter of the CPU | 6.4 (2.6-13) | 1.6 (1.1-15) | 1.3 (0.9-1.7) | 1.0 (0.7-226) |
| Slow link | Fails throughout | 11 (1.1-1,403) | 1,264 (1.8-8,367) | 95 (0.4-1,394) |

**No row met its goal in every run, and returns and rolling restarts met it in only 3 of 24.** An outage is also worse than in 0.4.0 by this ratio, at twice the rate.

- **The goal leaves no slack on three nodes.** The highest rate at 10 ms is now up to 90% of the peak, and two nodes get half as much again. At 253,000/s the busiest link carried 640 Mbit/s
  without a fault. By our arithmetic it was full once two nodes coordinated and sent stores to the third; requests queued for seconds while a third of the CPU was idle. Larger clusters
  share this, because a node's slots go to its own group. Sending a node that catches up no stores, or spreading its slots beyond the group, was not tried.
- **Steal time moves within a run,** from 0.1% to 60% in the other run with p99s of seconds. It also lowers some ratios, by raising the steady p99.
- **On a quiet machine, spikes of 20-70 ms remain while two nodes carry everything.** Some coincide with the collector or the compiler. Others have no cause in the per-second samples, and are unexplained.
- A new cluster also touches its log's memory for the first time, which took 10-19% of a core.

Among six small nodes at 10,000 requests/s, an isolated node and a link of 700 kbit/s each failed 6,300-7,100 requests, all at that node and within 10 s (two runs).

## A vacancy and a node without a group

Four runs of `bench scenario vacancy --nodes 24 --memory 512m`, on 8 vCPUs, kept 93%, 132%, 87% and 101% of the closed-loop peak of 416,000-526,000 requests/s. Every sampled key went
straight to a replica. The second measurement has the warmer JVMs, which explains the 132% and flatters the others. With 256 requests per node in flight, where batches are small, the figures were 96%, 158%, 104% and 106%.

Three of those runs had 26-79 failures in the preload, nearly all `NOQUORUM`, and one had 12,453 timeouts in its warm-up. Small nodes do not warm up, and 24 interpreting JVMs took 0.8-1.2 ms of CPU time per request.
