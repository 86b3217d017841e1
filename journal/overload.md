# A node that falls behind

## Problem

A cold-data run of 60 s, where earlier ones had lasted 8 s, fell to a fraction of its rate and never recovered. One node's
collector used a whole core, and its data loops waited for memory. We first blamed the 1 MiB values, and then dead objects in the
old generation. But it also happened with small values only, and a class histogram showed live ones: 88,000 writes in the commit queue.

The other two replicas form every quorum, so nothing slows the stores to a third that lags. Its queue was bounded only by bytes, at
80 MB with `--memory 2g`. Each small write keeps some twenty objects alive, and a local one also its round and its client's request.
ZGC needed half a second per young collection, the heap of 512 MiB ran out meanwhile, and the commit thread stalled with the rest.

To reproduce it, run `bench fleet --memory 2g --keys 500000 --rate 280000`, and for 5 s two busy loops on each core of one node.

## Options

One run each, two clusters side by side.

| Variant | Collector's CPU time on that node | Outcome |
|---|---|---|
| 0.2.0 | 18.0 s | Still 10 s behind at the end of the run |
| With the hedge and pacing changes below | 22.6 s | 18 s behind |
| And at most 10,240 queued writes (chosen) | 5.1 s | Caught up 9 s after the disturbance; no request failed |
| The same with G1, a young generation of 200 MiB and huge pages | 3.7 s | Caught up after 3 s, with pauses of up to 52 ms |

The cold-data run then served its 335,000/s for 60 s, which 0.2.0 had failed twice, on a busier host.

A refused store is retried if its round needs it, and otherwise left to repair. We tried no other limit.

## The collector again

| Collector | CPU per request against ZGC | Pauses |
|---|---|---|
| Parallel, huge pages | 9% less in an open loop, 21% less in overload (one pair each) | Median 2.3 ms, but full collections of 70 ms |
| G1, huge pages, fixed young generation | 1-7% less (three pairs), at no clearly better p99 | Median 3-5 ms; up to 87 ms while the index grows |

ZGC stays: the goal for p99.9 is 25 ms. Its heap is shared memory, which gets no huge pages by default.

## Hedges during a stall

When no owner had answered within the hedge delay, a round also asked the next node of each rack. So a disk stall of 20 ms sent
every waiting store, with its value, to nodes that could only refuse it. That walk now starts after 150 ms. Our first version took
one step per 150 ms, which the audit showed to time out behind many dead joiners. `RoutingTest` counts the messages; we could
not measure a gain in latency, since the host's own variation was a factor of two.

## Tried and dropped

| Attempt | Result |
|---|---|
| Sleeping once per loop turn, just before the poll (commit c743189) | Median 3.8 against 3.9 ms side by side. With keys beyond the log, 3.2 against 4.3 ms, but 55 against 50 µs of CPU (one run each), and it fell behind in all three runs on a busy host. |
| One or two data loops instead of three, on six nodes of 4 cores at 330,000/s | 25, 35 and 43 µs of CPU per request; p99 29, 25 and 22 ms (one run each, busy host) |
| Nodes without pinned cores, beside `--keep-cpus-awake` | Not a valid setup: data loops waited three times as long as they ran. |

## The recovery after an overload

The target is a p99 within 10 ms, 5 s after a load of three times the peak has fallen to 70% of it. Two of three runs had missed it, but had no control. So the same rate now runs before the overload too.
In these runs on three nodes of 4 cores, a sampler read each thread's CPU time and the steal time once per second, beside a plain writer. The overload lasted 5 s.

| Run | Goodput | Rate, thousand/s | p99 before, ms | p99 of seconds 2-6 after it | p99 of seconds 6-15 | In the seconds above 14 ms |
|---|---|---|---|---|---|---|
| 1 | 108% | 873 | 8.3 | 9, 24, 10, 12, 13 | **9.6** | 250 ms of the optimizing compiler, beside a loop that was 92% busy |
| 2 | 88%, at 11% steal time | 862 | 9.7 | 11, 15, 15, 22, 46 | **14.4** | 190-610 ms of steal time in each of the six, and 104-214 ms of the compiler in four |
| 3 | 105% | 717 | 9.3 | 7, 8, 8, 10, 10 | **7.8** | None |

Three earlier runs, below, had a goodput of 100% or more. The first second contains the end of the overload. The writer's slowest write in those seven seconds took 4 ms.

- **The overload leaves no backlog.** On nodes of one core, the metrics showed an empty commit queue, no repair, and collections of 2 ms within 2 s.
- **70% of the peak has no margin.** Without any overload, 7 of 30 seconds exceeded 10 ms. Loops turn spare time into smaller batches: in the slow seconds, the busiest ran for 88-92% of the time. So any other thread on its CPU shows in p99.
- **An overload takes branches that the compiled code lacks.** The compiler's log on those nodes showed `RequestReader.canReadAhead`, `ClientSocket.estimateSendNanos` and `CommitQueue.takeGroup` deoptimized around it.
  That happens once per branch. An overload within the warm-up might prevent it, and was not tried, since it would take the memory and CPU time of a node that is rejoining.

Three earlier runs had their warm-up cut to 10 s. Of 20 seconds before the overload, 3, 5 and 13 exceeded 10 ms, and of 19 after it, 2, 11 and 1. The second run had steal time, and reached 50 ms.
The third was slow from its start until about 5 GB had been written, which is its storage memory. We suspect that the short warm-up had left pages untouched.

## A handshake every two minutes

Two runs on nodes of one core had a spike of 268 and of 107 ms after an overload. We first took it for part of the recovery. But both came about two minutes after the cluster's start, and the compiler's log showed SHA-256 code running.

Two data loops send over only one of their two connections. The other closed as idle after 120 s, and the next request opened it again and waited for the handshake. The first such cycle also deoptimized the code that
sends and receives frames. Now one message uses that connection every 5 s, which needs no change in the peer.

These runs took turns at 200,000 requests/s without an overload, on tmpfs and a busy machine.

| | Before | With the message |
|---|---|---|
| Methods deoptimized on three nodes, in the worst second from 127 to 131 s after the start | 49, 46, 51 | 1, 1, 3 |
| p99 of the worst of those seconds, ms | 101, 51, 45 | 12, 13, 21 |

Five of the six runs also had spikes of 38-97 ms at other times, without such a burst. Whether this caused slow seconds in [the run of 10 minutes](twice-valkey.md) is not known.

We rejected leaving the connection closed: the close alone runs new code on the loop, and a route would have to outlive its connection. `PeerConnectionTest` fails without the message.
