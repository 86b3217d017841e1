# A proxy that coordinates

## Problem

The ring has no failover, but its clients wait for one. When one of six nodes died silently at 150,000 requests/s, a tuned
cluster client lost about 62,000 requests and waited 2.5 s. The same load through the surviving nodes lost none. So the
coordinator was right, and the machine that it ran on was the single point of failure.

## Coordinate or forward

A forwarding proxy sends each command to the slot's node, and hedges to another one. It can hedge only `GET` and
`SETNEWER`: two nodes give a hedged `SET` two versions, and the late one can undo a later write. Choosing one version needs
the query round, which is the coordinator. The argument for forwarding was cost, since a node batches the requests of all
its clients. A prototype had measured 10.8 packets per request for 1,000 coordinators, against 3.5 for a cluster client.

That client batched too, which a fleet of forwarding proxies would not. So we compared like with like: 100 proxies in one
JVM against 100 sets of connections to the slots' nodes, without the hedge. Both sent two `GET`s per `SETNEWER` of 512
bytes, 4,000 per second in all, to three nodes on three shared CPUs. Three alternating runs of 8 s:

| Design | Node CPU per request | Packets per request |
|---|---|---|
| Coordinate | 223, 203, 197 µs | 5.8 |
| Forward | 334, 283, 283 µs | 5.9 |

Coordination costs the nodes less here, because the proxy does the coordinator's work. It also covers `SET`, so it stays.

That left high rates open, at which nodes batch forwarded requests and proxies still do not. So we repeated it on 32 AMD EPYC vCPUs: three nodes of 4 cores, and 1,000 proxies
in one JVM on 12, with Poisson arrivals. The forwarders now hedged after 10 ms, for at most a sixteenth of their requests. They polled no view, which favours them.
Each cell is the range of three alternating runs of 4 s, and no request failed.

| Active proxies | Requests/s | Node CPU in µs: coordinate | Forward | Packets: coordinate | Forward | p50 in ms: coordinate | Forward | p99 in ms: coordinate | Forward |
|---|---|---|---|---|---|---|---|---|---|
| 1,000 | 30,000 | 137-142 | 102-109 | 7.1 | 4.4 | 0.5-0.6 | 1.2-1.3 | 2.0-3.4 | 3.5-3.6 |
| 1,000 | 100,000 | 70-71 | 51-53 | 5.2 | 3.0 | 0.8-1.1 | 1.5-1.6 | 4.9-10.8 | 4.8 |
| 1,000 | 200,000 | 44-47 | 46-47 | 4.6-4.7 | 2.8-2.9 | 2.7-5.4 | 0.9-1.2 | 30-65 | 3.7-5.9 |
| 100 | 100,000 | 68 | 84-86 | 4.7 | 3.5-3.9 | 0.5-0.6 | 0.6-0.9 | 2.3-2.5 | 1.3-4.1 |
| 100 | 300,000 | 30-32 | 31-32 | 3.4-3.5 | 2.2-2.4 | 1.0-1.1 | 1.3-1.7 | 3.9-4.8 | 2.9-5.1 |

At 200,000/s the coordinating generator used 10.5 of its 12 CPUs, so that row's latency is probably its own; real proxies have a host each.
Forwarding saves a third of the packets, and a quarter of the nodes' CPU while each proxy is nearly idle. That saving is gone at the rates where CPU is scarce.
It has the higher median in the other rows, cannot hedge `SET`, and would be a second request path. **Coordination stays.** A network that is limited by packets could reverse this.

1,000 idle proxies cost the three nodes 0.43 to 0.51 cores and 23,000 packets/s, for three clock readings and one poll each.

## Proposals

The design had proxies forward every proposal, because thousands of them would otherwise preempt each other. But a forwarded
write cannot be hedged. Now any coordinator proposes by itself while a key is quiet, and forwards only under contention.
A proxy needs no special case for that.

## The view

| Option | Verdict |
|---|---|
| Join gossip | Needs the datagram key, and 5,000 more participants |
| Poll a random node every 2 s | The prototype. It connects to every node, and learns of an announced stop too late for forwarding. |
| Long-poll one node, with digests | Chosen. A quiet reply has about 50 bytes. |

We forgot that a node is never DOWN in its own view. So the proxies that followed a stopping node kept forwarding to it, and 4 of
9 graceful stops failed a few conditional writes. The reply now includes announced stops.

## Time

A proxy follows the cluster time of one node per rack, not their wall clocks, so it needs none of the rules for wrong
racks. It shares `PolledClock`, and with it the checks against pauses, with the nodes.

The design let the time expire 6 s after the last successful round. We kept the estimate through failed rounds instead,
as nodes do, so that slow control loops fail no write. One of 600 simulated seeds then found the gap: the monotonic clock jumped by four
minutes, the next round failed, and the proxy accepted an event time beyond the limit. Now a failed round extends the estimate only
if the previous round was recent. By reading, a node has the same gap while its clock polls fail and its stores succeed; that is not fixed.

## The credential

The hello has a role, which selects the secret. The dispatcher then has an allowlist, so a new message type is closed to proxies by default.

The design gave proxies certificates of a second authority. Instead, a proxy has none, and proves its secret again inside
the TLS session. The first proof precedes TLS, so alone it would let a host that relays the handshake open the session itself.

The first limit on a proxy's timestamps was the limit on event times, or slightly above the replica's own record. The
simulator failed a scan under it: a read must write back a record in the future that only one replica has, and the others cannot
tell that from an invented one. A proxy can overwrite every key anyway, and `RESETEVENTTIME` repairs a future version.
What cannot be repaired is a version that no write can exceed. So the limit is 100 years ahead of the clock, and advances with it.

## A thousand proxies

`ProxyFleetIT` runs the proxies in one JVM, on four CPUs together with the three nodes. These are single runs.

| Step | Slowest request of the start | Failed |
|---|---|---|
| Connections open at the first request | 1.3 s | 0 |
| A proxy connects before it serves | 0.7 and 1.0 s | 0 |
| The same with TLS, handshakes beside the nodes' loops | 2.7 s | 318 |
| The same, and beside the proxies' loops | 2.4 s | 87 |

With a fixed timeout of 3 s for those connections, requests failed too, so a proxy now waits for those to two racks.
We first blamed the remaining failures on the test. A profile showed three causes in the product:

- The client's first TLS message generates two key pairs, and Netty does that on the loop. It was a seventh of the samples of that loop, which lagged by up to 2 s.
- The handshake threads took their full share of a saturated machine from the proxies that were serving.
- Overload multiplied itself. A queue probed its silent replica every 50 ms, and the clock repeated its request over TCP after 50, 150 and 350 ms.

| Step, on three contended vCPUs, in single runs | Failed in the start |
|---|---|
| Before | 218 and 295, on a faster host |
| Keys generated beside the loop | 410 |
| And probes that back off to 200 ms, and fewer clock requests | 497 |
| And handshake threads with a nice value of 10 | 49, but the start took 74 s. Rejected, since a starved thread delays safepoints. |
| Instead, those threads wait for a turn of the data loops after each 10 ms | 59, and 54 s |

So the first two steps showed no gain by themselves. On those three CPUs, the requests alone took 0.5-1.4 s, so no variant could pass. On a quiet machine, with all runs side by side:

| CPUs | Before: failed; slowest success; duration of the start | After |
|---|---|---|
| 8 | 6; 1.6 s; 12 s | 0; 0.12 s; 15 s |
| 4 | 77; 2.3 s; 21 s | 0; 1.4 s; 30 s |
| 4 | 313; 2.4 s; 24 s | 0; 1.0 s; 31 s |

No run failed a request in the restart. Its slowest took 0.4-1.8 s before, and 0.2-0.6 s after.

Replicas bound outstanding stores by not reading. A refusal would make writes `UNCERTAIN`, whereas a connection that is not read also holds
back the queries of new writes. A system test sees that pause, but none overflows a storage queue.

## Memory

With 4,000 busy clients, native memory tracking showed 120 MiB of heap, 33 of direct buffers, 22 of compiler arenas, 20 of code and 22 of classes. About 18 more had been freed, and were kept by the C library.
4,000 TLS clients had 93 MiB alive, so the default of 10,000 would have ended the process. Peak resident sizes in MiB, from single runs of `redis-benchmark`, the first column with memory tracking:

| Load | Before | Heap of 104 MiB, trimming each second | And `mmap` from 1 MiB, smaller buffers per client | Alive |
|---|---|---|---|---|
| 4,900 clients with pipelines of 100 (4,000 before) | 265 | 235 | 233 | 57-61 |
| 300 clients with two values of 500 KB each | 242 | 224 | | 56 |
| 32 clients with values of 8 MiB | 251 | 266 | 237 and 234 | 36-40 |
| The same with TLS for clients and peers, and memory tracking | 272 | | 255 | 39 |
| 4,900 clients, 16 with values of 8 MiB, and a paused node | | 264 | 257 | 76-81 |

256 MB is 244 MiB, so the last two rows miss it. A smaller heap would risk the process. The next saving is the three direct copies of a large store, 24 MiB.
`MaxInlineLevel=6` saved 7 MiB, and was 4-11% slower in one run. The default limit on clients is now what fits.
300 clients that each kept two commands with values of 500 KB in flight had a median of 2.1 and 1.6 s in two runs, which is their queue at the cluster's rate. The slowest took 7.3 s on the cold cluster and then 2.3 s,
and none failed. It had been over 10 s before the client buffers served their waiters in order.

**With [Shenandoah](faults-through-proxies.md#the-collector)** the compiler's arenas reach 30-35 MiB in the first minute, so the heap had to shrink. These are peaks of 25-40 s of load right after the start, on three busy vCPUs together with the nodes.
The mixed load has nearly the most clients allowed, with pipelines of 100, beside 16 with values of 8 MiB and a paused node.

| Step | Mixed | 8 MiB with TLS | Mixed with TLS |
|---|---|---|---|
| Before (serial collector; \* with memory tracking) | 252, 254, 256 | 258\* | 267\* |
| The frames of a store share one direct copy, TLS gets slices of 1 MiB, and reads of many clients take 2 KiB | 244 | 250 | 269 |
| Shenandoah, and 34 MiB of large frames instead of 48 | 256\* | 257\* | 288 |
| Client buffers of 24 MiB instead of 32, and a heap of 92 | 245 | 244 | 284\* |
| 4,096 clients, and a heap of 84 MiB with TLS (chosen) | 231-242 (six runs) | 221, 224, 236 | 251, 265 |

The last column still misses 244. Its direct buffers reach 60 MiB: about 20 for 460 TLS connections, and the rest for frames. Up to 70 MiB of its heap are alive, and 79 without TLS, so the heap cannot shrink further.
Assembling received frames on the heap would only move them to where there is no room. Sharing gained less than the expected 16 MiB, probably because late replies and a lagging replica hold other values.

The mixed load is an overload with a nearly full heap, in which Shenandoah stops the process too. In three alternating pairs, the old proxy answered 134-784 `NOQUORUM` and 45,000-84,000 `OVERLOADED`, and the new one 957-7,515 and 36,000-75,000.

## Warm-up

A node's scratch cluster needs a disk and 300 MB. So the proxy gets `ScratchReplica`, which answers from a map, and a second proxy in front of three of them.

| Variant, at 3,000 requests/s on two shared vCPUs, in single runs | Ready after | p99 of the first second |
|---|---|---|
| None | 1.3 s | 103 ms |
| Until the compilers are idle, as on a node, on one vCPU | Not done after 20 s | |
| 3 s | 3.8 s | 9 ms |
| C1 only | 0.8 s | 45 ms |
| C1 only, and 1.5 s | 2.5 s | 5 ms |

C1 alone never deoptimizes and saves 20 MiB. We did not measure its peak, and kept C2. The warm-up need not wait for C2: a branch that has run once under profiling is compiled later without a trap.

| Faults in the warm-up | Traps at the first kill | At that node's return |
|---|---|---|
| No warm-up | 24 | 45 |
| Kills and silences | 7 | 16 |
| Also a slow disk, an outage of 1 s, and refusals during a catch-up | 2 | 5 |

With those it takes 3-4.5 s. Still missing are a reset connection, TLS, and input that queues behind a full window (19 traps in one pause of 6 s).

Real runs still hit the traps of a catch-up. It lasted 140 ms, which often ended before the proxy had reconnected. Now it lasts until the replica has refused 500 requests, and a burst meets a stall of all replicas, which covers the queued input.
We first blamed compilation without profiling, but `Tier3DelayOn` changed nothing. `ProxyIT` checks that the code is compiled at `/ready`, and `BufferBudgetTest` that 300 clients with large values are served in turn.
The JDK's class cache could shorten the start, but needs a second cache per jar.

## A pause of the proxy

`NOQUORUM` had been seen once after a pause of 60 s. In 18 pauses of 7 or 60 s, it hit only requests that were running when the pause began: their deadline had passed, so the first timer failed them. No later request failed.
A write must fail, since its client may have written again elsewhere. A read now starts anew if its timeout is over 1 s late, by the rule that already discounts waits in a key's queue.
In 30 further pauses under load, 15 writes failed and no read.

## Against direct connections

`redis-benchmark` ran alternately through a proxy and to one of three nodes, three times each. The nodes and the client shared two vCPUs of a busy host, and the proxy had a third, which favours it.
With TLS, the proxy's own port was plain. The cells are requests per second. A quiet machine has not been measured.

| Values, clients and pipeline | TLS | `SET`: proxy | Direct | `GET`: proxy | Direct |
|---|---|---|---|---|---|
| 512 B, 1 x 1 | No | 199-427 | 295-651 | 429-867 | 1,435-1,802 |
| | Yes | 273-349 | 281-326 | 522-896 | 1,361-1,873 |
| 512 B, 50 x 1 | No | 12,200-13,700 | 8,700-10,900 | 9,200-20,100 | 15,900-22,900 |
| | Yes | 5,700-5,900 | 3,400-4,100 | 9,100-18,900 | 5,500-7,700 |
| 512 B, 50 x 16 | No | 55,000-70,000 | 55,000-63,000 | 114,000-211,000 | 127,000-170,000 |
| | Yes | 39,000-41,000 | 25,000-29,000 | 69,000-98,000 | 50,000-73,000 |
| 500 KB, 1 x 1 | No | 119-196 | 123-221 | 370-548 | 1,111-1,538 |
| | Yes | 77-102 | 36-68 | 295-352 | 460-620 |
| 500 KB, 8 x 4 | No | 256-360 | 360-406 | 571-792 | 708-1,176 |
| | Yes | 186-190 | 136-199 | 372-411 | 400-584 |

The worst gap is the read of a large value. A node reads its own copy and asks one peer for the version, but a proxy got the value from both replicas. Now it asks the preferred rack first if it
expects 64 KiB or more, and then tells the second replica the version. The table includes that. By itself, it took pipelined reads from 532 and 572 per second to 724 and 817, and the proxy's CPU time from 1.45 to 1.03 ms each.
A single client gained nothing measurable, since it pays a second round trip. The value is still copied four times in the proxy: into a direct frame, the receive array, its record and the client's buffer.
