# CPU time under a light load

## Problem

The fleet sends 11,250 requests/s to each node, on many connections. There a request cost 182 µs on nodes of 4 cores, against 25 at saturation.
Almost nothing was batched: a request took 10.8 system calls, 3.5 packets, two context switches and half a sync. Of 119 µs on nodes of 2 cores, 23 went to sends to peers,
21 to receiving and `epoll`, and 16 to waking the commit thread and being woken by it. The goal was Valkey's CPU time, with a median under 1 ms.

## Options

Three nodes of 4 cores shared a disk on a 32-vCPU EPYC virtual machine that ran nothing else. A busy-polling C generator sent 33,750 requests/s over 1,152 connections.
Temporary flags set the intervals within one cluster, for 1.2 s each, in three runs. All rows but the first use G1.

| Data loops | Minimum turn, ms | Between commits, ms | CPU µs per request | Of that, commit thread | Median read, ms | Median write, ms |
|---|---|---|---|---|---|---|
| 3, ZGC | | | 189, 181, 187 | 28 | 0.23 | 0.9 |
| 3 | | | 172, 177, 180 | 28 | 0.21 | 0.9 |
| 3 | 0.25 | 1 | 124, 120, 129 | 14 | 0.60 | 1.9 |
| 3 | 0.35 | | 116, 117, 122 | 23 | 0.75 | 1.8 |
| 3 | 0.35 | 2 | 98, 95, 98 | 8 | 0.71 | 2.7 |
| 3 | 0.45 | 2 | 85, 82, 86 | 8 | 0.86 | 2.9 |
| 3 | 0.6 | 2 | 76, 70, 78 | 8 | 1.16 | 3.4 |
| 1 | 0.35 | 1 | 63, 54, 60 | 12 | 0.98 | 2.6 |
| 1 | 0.45 | 2 | 50, 50, 51 | 7 | 1.16 | 3.4 |

Valkey took 90-94 µs at a median of 1.6-1.9 ms in the same runs, with six primaries and the project's own generator.

So turns of 0.35 ms save 60 µs by themselves, and the commit interval another 19. A turn costs about 65 µs whatever it does, of which the kernel takes 55%: a timer, a halt,
two packets and cold caches. A read waits half a turn on average, and one more for its peer's reply. Two thirds of the requests are reads, so the median of all is about the 75th percentile of reads.
**We chose 0.4 ms and 2 ms,** which we expected to keep that just under 1 ms. It did not: [the final runs](twice-valkey.md), on a slower host and with the project's generator,
had a median of 1.2 ms at 92-110 µs, against 0.48 ms at 192-195 for 0.6.0. So three active loops meet either goal, but not both.

Earlier prototypes on nodes of 2 cores gained 5% each from committing on the data loop, which slowed a single write by 17-36%, and from delaying the third replica's stores. Neither was built.

## When to batch

A minimum turn lowers the rate of a closed loop. With 0.4 ms, 1,152 saturating connections got 7-13% fewer requests served, and one sequential client would get a fraction of its rate.
The prototype batched from 48 active connections, which would have slowed the 50 of `redis-benchmark`.

What matters is whether a client waits for replies, and its think time shows that. `IndependentLoadDetector` counts the inputs that arrive at least 4 ms after their connection's last output.
A loop batches while it has 2,000 of those per second, and at most a quarter as many others.

- A multiplexed connection with an open-loop load looks like a closed loop, and is not batched. Neither are the requests of proxies.
- A sequential client beside such a load is slowed by the peers' turns, even if its own loop stops batching.
- A node that batches looks about twice as slow as peers that do not, which would make it shed slots. We found that by reading `RelativeLatency`. `LoadSampler` now discounts 2 ms.

## One loop meets both goals

Three nodes of 4 cores served 33,750 requests/s on 1,152 connections from the project's generator. A temporary flag set the minimum turn, for 2 s each, in three runs. The second run had up to 14% steal time.
Nodes with one or two loops had 300,000 keys and `--memory 2g`, and the others 1 M and 8g.

| Data loops | Minimum turn, ms | CPU µs per request | Median, ms |
|---|---|---|---|
| 3 | **0.4** | 106, 119, 112 | 1.23, 1.26, 1.23 |
| 3 | 0.28 | 123, 132, 133 | 0.95, 1.02, 1.00 |
| 3 | 0.15 | 146, 148, 148 | 0.74, 0.86, 0.75 |
| 2 | 0.3 | 101, 105, 102 | 1.19, 1.23, 1.19 |
| 2 | 0.2 | 107, 112, 110 | 0.96, 1.02, 0.98 |
| 1 | 0.4 | 63, 72, 75 | 1.66, 1.79, 2.12 |
| 1 | 0.25 | 68, 73, 78 | 1.25, 1.30, 1.31 |
| 1 | 0.15 | 73, 78, 81 | 1.00, 1.08, 1.03 |
| 1 | None | 92, 96, 89 | 0.62, 0.64, 0.57 |

At a median of 1 ms, a request costs about 77 µs with one loop, 110 with two and 128 with three. So **the number of active loops is the cause of the miss,** and no length of a turn removes it.
A single loop batches without any wait, so a node with one loop now uses turns of 0.1 ms. [The final runs](twice-valkey.md#the-third-attempt) measure that. Proxies keep 0.4 ms, since we did not measure them.

The default stays at three loops on 4 cores, because a node must carry the load of a dead one, and the headline is the peak.

## Not built: fewer active loops

One loop saves another 35 µs at the same turn, but its turns are busy for half of their length. Replies then often miss the next turn, and the median read alone takes 1 ms.
At an equal median we estimate 65-70 µs. Connections would have to move between loops, and back within milliseconds when the load rises. Their detection of late writes rests on
the pauses that their own loop has seen, so that needs a design of its own. `--data-loops 1` gives this saving to a node that never needs more than a third of its peak.

Four loops on 4 cores did not help at the other end: 1,152 connections got 401,000-425,000 requests/s for 26-27 µs each, against 404,000-435,000 for 22-24 with three.

## Not built: turns in phase

A reply misses the next turn whenever the two loops' turns overlap, which we estimate at a third of all pairs. Loops could instead sleep for 0.8 ms, wake early only for a peer's frame, and so run their turns together.
A model with the costs above gives a median of 0.95 ms for 8 µs less. That is within the model's error, and it needs a second poll set, and stores that wake nobody.
