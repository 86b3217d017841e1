# Batched rounds and flow control

## Problem

0.4.0 spent 12-15 µs of CPU and allocated 5.5 KB per request: each key had its own operation, round, messages, clock reads and quorum
evaluation. It also answered slowness with traffic. It hedged every slow request, and resent to all replicas after 150 ms over
connections that had lost nothing. On 60 machines, goodput fell to 2% of the peak.

## Batches per replica, not per set of replicas

The plan was one round per loop turn and set of replicas, with per-key code for rare cases. A prototype of that, without range states,
fences, time, timeouts, admission or repair, cost 0.35 of 0.4.0.

What was built keeps a round per key, and shares everything expensive between the rounds of a turn:

| Cost | Shared how |
|---|---|
| Messages | One `RequestBatch` per replica and kind. The local replica gets the same batch, unencoded. |
| Range states | Once per `ReplyBatch` |
| The quorum rule | `ReplySetCache` maps a set of replies and one more reply to the next set, which holds its verdicts. |
| Commit queue | One request per batch |
| Clocks | Once per turn and per batch of replies |
| Allocation | Requests, rounds and buffers are reused. |

The reasons were by construction, not measured against the other design:

- With independent tokens, a vacancy or plain clients, a turn has many sets of replicas but far fewer replicas. Rounds per set would
  be batches of one or two keys exactly where packets are shortest.
- A moving range, a refused key, a write-back and a key that needs the disk all split a batch's outcome. With a round per key they
  need no second path, and the per-key argument for linearizability is unchanged. The first build passed 600 of 600 seeds.

The price is cache misses: a round is about ten objects, and is visited three to six times. See "Where the time goes".

## Loss without timeouts

A round cannot tell a lost request from a slow one by time. Each replica answers the batches of one kind in order, and repeats the
batch's end position. A request below an acknowledged position that has no reply was therefore lost. An empty batch is the probe. This
needs nothing from the transport, so it also covers its dropped frames, and the simulator's losses.

A read from disk would hold back its batch's acknowledgement, so it gets the status `DEFERRED` and a reply of its own. Only such a
request, a scan, or a request at feature level 2 is resent after a time.

The first sketch encoded requests into a byte queue per replica at once. It needed two limits and an eviction scan, since one
unfinished round pins a whole encoded batch. The queue now refers to the rounds' own requests. Those are bounded by admission, and
vanish when their round ends. Only a store that has its quorum is copied.

## What each step gained

Three nodes of 4 cores, closed loop of 4,096, one run each unless noted, on hosts that other work shared. Differences under 10% are noise.

| Step | Host | 0.4.0 or the row before, µs per request | After |
|---|---|---|---|
| The coordinator alone, over the old client port and adapters to the old storage calls | Xeon | 14.5 | 14.6 |
| With the new client port and storage's batch interface | Xeon | 14.6 | 11.7 |
| Prefetching the rounds of a batch of replies, and repair by fingerprints (2 cores, one loop) | Xeon | 11.0 | 9.2 |
| All of those, the pooled allocator and overlapped log writes | EPYC | 17.7 (0.4.0) | 10.0 |

So no half gains anything without the other. The final comparison is in [measurements.md](measurements.md).

## Where the time goes

The estimate was 0.7 µs per request for the coordinator and the replica. The first profile showed 2.6 µs, spread evenly over every
method that first touches an object. On both hosts a load that misses L2 takes 140-230 ns once the working set passes 4-16 MB,
because other tenants use the L3. Reuse has made that worse than allocation, which is sequential: a pooled round has left the cache by
the time its reply arrives. Java has no prefetch instruction, so short loops read the objects of a whole batch first, and their misses
overlap. The profile is now flat, and what remains would need rounds in arrays instead of objects.

| Tried | Result | Decision |
|---|---|---|
| Parallel collector with huge pages | 9.3 against 10.0 µs, and 10.9 against 11.2 | ZGC stays: moves allocate, and pauses cost more than 3-7%. |
| G1; Shenandoah | 8.1 against 7.7 for Parallel; 11.8 against 11.7 for ZGC | Dropped |
| One or two loops on 4 cores | 9.6 and 11.6 µs, against 11.7 with three, but a lower peak: 601,000/s with two against 732,000 | Three stay. |
| Less inlining and unrolling | The same peak. The compiler had finished after 26 s, where it otherwise still took 4%. | Kept |
| A window of two batches | 7.7 µs, as with four | Four stay, for long round trips. |
| Turns of a quarter of the round trip, up to 2 ms | The peak fell from 1,000,000/s to 800,000: near saturation the round trip is long for lack of CPU, and sleeping made it longer. | Kept, but a turn is never longer than 48 requests take to arrive. |
| No minimum turn on a fast network (three alternated runs) | At 700,000/s the median fell from 6.5-7.5 to 2.8-3.6 ms and p99 from 15-26 to 10-19 ms, for 13.3 instead of 10.7 µs. The peak rose from 1.11-1.17 to 1.14-1.30 M/s. At 1 M/s, p99 was no better: 63-76 against 42-65 ms. | Kept: turns are paced only above a round trip of 1.6 ms. |
| Admitting 50 ms of requests per loop | After a stall the window grew to 50 MB, overflowed the pools, and the nodes stayed at 810,000-970,000/s in one run whose host otherwise peaked at 1.29 M/s. | At most 1,024 requests queue per loop. The six runs above then kept their peak under overload. |
| G1 with a 5 ms goal, open loop | p99 of 48-98 ms at 700,000-1,000,000/s, against 7-31 ms with ZGC. In a one-thread microbenchmark of this package, G1 took 1.3 µs per request and ZGC 1.8. | ZGC stays. |
| Six loops on 8 cores | On real machines, batches of 18-24 requests and 10,000-13,000 packets/s per node | The default is now four. Moving connections between loops by load was not built. |

Smaller steps cannot be told from the drift of a host. So each was put behind a temporary flag that changed every 300 ms within one closed-loop run, and the
periods' rates were compared. Equal modes differed by up to 2%.

| Step | Rate | Decision |
|---|---|---|
| Prefetching rounds in groups of 64, in two passes | +4.5% | Kept |
| Prefetching the values and the rounds of local queries | +2.2% | Kept |
| Prefetching 32 replies before they are written | +2.3% | Kept |
| Prefetching pooled commands | +2.0% | Kept |
| A separate pass for the index's table headers; more prefetching on the commit thread | -2.3%; 0% | Dropped |
| All of the above | +6.1% | |
| Allocating all objects of a key's rounds side by side | -0.4% | Dropped: the number of cache lines matters, not their addresses. |
| A radix table for the range states; no hedge timers | 0%; 0.1% | Dropped |
| Client turns of 0.5 ms instead of 2 ms | +1.5% | Dropped |
| Padding the commit thread's counters away from the fields that loops read | -1.6%, +1.0% | Dropped |
| No pacing of turns; none of commits; commits every 2 ms | -3.8%; -3.5%; -9.5% | Dropped |

Rounds in arrays were not built. A round's objects are 7 of the 24-31 cache lines that a request touches, and its value is 9, so we estimate 5-10%. That would
not reach 5 µs, and would replace the code that the argument for linearizability is written against. The larger gain was in the tail: see
[thread-placement.md](thread-placement.md).

Two wrong turns cost the most time. Two clusters on one disk looked like a collapse, but were both in the first lap of their logs, where
the file grows and memory is first touched. And two loops seemed as fast as three only because four connections per node put half of
the load on one loop.
