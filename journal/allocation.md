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
