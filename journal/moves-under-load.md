# Moves under load

## Problem

Five joins and two leaves raised p99 tenfold or more on small nodes. On 57 machines, nearly every node returned `NOQUORUM` for 10 s after the moves
began. The goal is a p99 within 1.5 times the usual. [Pacing](pacing.md) had not helped, because most of the delay did not depend on the streaming rate.

We sampled each node's metrics and the CPU and run-queue time of each thread every 2 s, beside the JVM's deoptimization log.

## Causes

| Evidence | Cause | Change |
|---|---|---|
| On 57 machines, a joiner sent 17,000 packets/s, the limit of its link, with 300 peer connections, while every other node repeated up to 84,000 requests/s. | The limit of 16 handoffs was per owner. A new group takes about four ranges from each of 19 groups, so all its ranges were pending at once, in all three racks. Their writes then needed joiners, and every node coordinates some. | The receiver admits four ranges at a time, and a busy owner waits for a handoff in another rack. |
| Found in the code | A read whose quorum includes an owner with a pending node must write its value back, to four nodes. | Reads ask the other two racks. |
| A node without steal took 18-20 ms per request, like its peer with 25% steal, and neither gave up slots. | Queries went to the next rack unless it missed the hedge delay, which is three times the mean round trip. | They go to the peer whose stores are clearly faster. |
| A node that returned on 30 machines had not voted after 80 s, though it fetched 25-80 MB/s. | It dropped the stores that arrived meanwhile. Each join changed a witness's entry, and the new attempt began with a new backlog. | It writes those stores, and still refuses them. |
| On one core, the compilers took 0.25-0.4 of it for 15 s, the control loop 0.1-0.2, and the data loop waited for the CPU 45% of the time. | The first move runs cold code on every node, and deoptimizes 50-70 sites. | The warm-up completes two joins and a leave. Compilers get a [lower priority](thread-placement.md). |
| One of 30 warm-ups ended with `BindException`. | Only one of a scratch node's three ports was checked. | All three are. |

A store that a catching-up owner writes could revive a purged key, if its disk is old and it is just erasing its copy. Ordering the erasure after
those stores would need a barrier. Instead it keeps only versions above a witness's replicated round, which no purge can pass while it does not vote.

