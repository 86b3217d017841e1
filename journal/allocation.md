# Allocation instead of pools

## Problem

A pipelined request took 9.4-10.4 µs against a roofline of 3, and no method had more than 5% of the profile. Under ZGC, [0.5.0 had pooled](batched-rounds.md) every object of a request.
After the change to [G1](collector.md), nobody had asked again whether pools still pay.

## Method

Three nodes of one core ran on tmpfs with 500,000 keys and a closed loop of 1,500 requests. The host's speed drifted by a factor of three within minutes, so two clusters on the same cores, or a temporary flag
within one, took turns every 0.4 s. Figures are the median ratio of 20 such rounds, in CPU time of the data loops per request. Equal builds differed by up to 4%.

## Options

| Change, each against the pools | CPU time | Decision |
|---|---|---|
| The JVM's default inlining limits | 0.96 | Not taken: within the noise, and it compiles for longer |
| The parallel collector | 0.86 | Not taken: its full collections stop everything. It showed what G1's barrier costs. |
| Pools that drop every 64th object, so that they stay young | 0.89 | Dropped |
| A new batch, operation and round per request | 0.90 and 0.80, in two series | Built |
| Also a new command and value buffer | 0.74 | Built |

**Why pools lost.** Pooled objects are old. In JDK 25, G1 follows each store of a reference into an old object with a memory fence, unless both are in one region, and a `GET` made about 50 such stores.
A pooled object has also left the cache by its next use, whereas allocation is sequential and prefetched. Young pools remove only the first cost, and gained less than half as much.

The pools, their prefetching and the code that cleared an idle object's references are deleted. What every request still writes is kept young: `YoungArrays` copies three arrays now and then, and
a batch of requests and the attempts of a replica are allocated. All together measured 0.74 against the previous commit, for 32% more requests per second. At half of the peak, CPU time did not change, since the loops turn savings into smaller batches.

We first expected to gain from rounds in arrays, and from fewer instructions per key. The comparison with the parallel collector, which we ran only to bound the barrier's cost, showed otherwise.

## What it costs

A request allocates about 1.6 KB instead of 0.2, a third of it for its value. So young collections are about seven times as frequent.

- **Survivors were promoted at once,** which had suited the pools. At the peak of a node with the smallest G1 heap, 384 MiB, the running requests then filled the old generation: 13 marking cycles in 160 s,
  each with a remark of about 20 ms, and young pauses of 7-14 ms on one core. They now survive one collection first. That left only the cycle at the start in 100 s, and pauses of 4-8 ms (one run each).
- Proxies and small nodes use the serial collector, whose barrier is cheap. They gain only the cache's part, and we did not measure them.

## Tried afterwards, against the new code

| Change | CPU time |
|---|---|
| Prefetching allocations 512 bytes ahead instead of 256 | 0.99 |
| With `prefetchw` instead of `prefetchnta` | 1.00 |
| The JVM's default inlining limits | 1.12, and still compiling after 70 s |

What remains of a saturated loop is flat: 16% in the kernel, 13% in the misses of index, header and value, 10% in reading a request's objects and value again when its reply arrives, and 15% in parsing and admission.

## The slow recovery from overload

With pools, p99 was still above 10 ms 6 s after an overload in three runs of three. We suspected repair, shed slots and the generator's backlog. In two overloads of the new code, no node changed its share; we did not check the other two.
One cause was the pools: an overload fills them with up to 25,000 objects per loop, and **the next young collection copies them all, however much later it comes.**
With a heap of 2 GiB, that pause took 33, 39 and 48 ms on the three nodes, 5-16 s after the overload. Without pools, the first pauses after it took 3, 8 and 14 ms (one run each, on nodes of one core). ZGC copies concurrently, so 0.6.0 had no such pause.

That was not all of it: [the final runs](twice-valkey.md#the-second-attempt) still had single slow seconds after an overload, without any pause above 10 ms.

## On nodes of 4 cores

At 1,000,000 requests/s with `--memory 8g`, each node paused about every 1.2 s, for 2.3 ms at the median and 7.7 at most, and had no marking cycle after its start.
The change, 64f3cb0c, later ran beside its parent, each on three nodes of 4 cores with 1 M keys on tmpfs, and with a generator on 4 more. They swapped CPUs after each run.

| | Pools | Allocation | Ratio |
|---|---|---|---|
| Closed loop of 10 s, thousand requests/s | 706, 1,040, 545 | 897, 1,265, 648 | **1.27, 1.22, 1.19** |
| CPU per request there, µs | 13.6, 9.5, 17.3 | 10.2, 7.9, 13.7 | 0.75, 0.83, 0.79 |
| p99 at 700,000/s for 6 s, ms | 13.5, 5.9, overloaded | Overloaded, 6.0, overloaded | |

So the change stays. The first run had 6% steal time, and the third was slow for both without any. We cannot explain why the first cluster with allocation fell behind at 78% of its peak.
