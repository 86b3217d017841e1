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
