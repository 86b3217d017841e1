# Several windows on one disk or link

## Problem

The overload scenario reported that 126-297% of the peak was served, and some runs had up to 23,500 failed requests. Neither was explained.

## The scenario was wrong

| Flaw | Correction |
|---|---|
| The peak was the better of 256 and 1,024 requests per node. Batches keep growing far beyond that: on links of 5,000 packets/s, 768 requests in flight gave 45,000/s and 49,152 gave 411,000. So the "overload" was below the capacity. | Up to 16,384 per node, before and after the overload |
| The time to recover began at the last reply, which hid the drain. | It begins when the offer ends. |
| The generator then still sent up to 200,000 requests from its own queues. | It drops those that it has not sent. |

With the true peak, `--connections 8 --timeout 3` on a limited link or disk served 82-83%, and 411,000-518,000 requests failed. Most were the client's own timeouts:
200,000 requests in the sockets, at 60,000-80,000/s, wait about 3 s. A node cannot shorten that, since it slows a bulk load instead of refusing it. The runs now
use `--connections 2`, which allows 49,152 requests in the sockets. The timeout is still 3 s.

Two kinds of failure remained on disks of 15 MB/s, and both were the product's:

- With `--connections 2`, 9,184 requests timed out, all at one node.
- With `--connections 8 --timeout 30`, 6,499 and 71,423 got `NOQUORUM` or `UNCERTAIN`. The windows swung between 1 and 21 MB per node. One timeout then
  fails much of its connection's pipeline, whose wait counts from then on.

## Cause

Each loop sizes its window for a target of its base latency plus an allowance, and learns the base whenever its window is nearly empty. That was tested with
one window. With several, a loop with a slightly lower target shrinks to its minimum, takes the others' queue for its base, and then displaces them in turn. It is
the latecomer problem of delay-based congestion control. Besides, an interval in which only reads finished looked fast, and doubled the window.

## Options

Simulated: a queueing model of three windows that start 0.5 s apart, on one bottleneck of 60,000 operations/s with a round trip of 20 ms. One run of 18 s each.

| Variant | Smallest share in any 3 s, of an equal one | Mean latency, ms |
|---|---|---|
| Before: the allowance has twice the base | 3% | 424 |
| Half of the base | 4% | 262 |
| And a target that falls with the window, as in Swift, with additive increase | 8% | 209. It no longer learned a longer round trip. |
| Half of the base, which falls at once to any lower mean | 6% | 257 |
| **And a window above its target shrinks to 0.7 of what its base needs** | **78%** | **87** |
| The same, with the base falling by a quarter per interval | 55%, and 11% at a round trip of 1 ms | 98 |
| The same drain, with the whole base as the allowance | 23% | 110 |
| The same drain with twice the base, held for one to three intervals | 4-7% | 283-301 |
| The same drain with a quarter of the base | 74% | 89. Not chosen: reads that wait behind a hot key need more on a long round trip. |

The drain is BBR's idea: only an empty queue shows the base. At every congestion it cost 7% of a link with a round trip of 50 ms, and failed `OperationWindowTest`'s
bound of 95%. So a base that the last drain confirmed is trusted for 2 s. That costs some fairness: three windows got at least 36% of an equal share in every 5 s, and
twelve at least 25%. Nine on a fast link needed 10 s to get from 7% to over 30%. An interval now lasts as long as the slower of reads and writes.

## Measured

| Case, one run each | Before | After |
|---|---|---|
| Disks of 15 MB/s, `--connections 2 --timeout 3` | 9,184 failed | 0 |
| The same with `--connections 8 --timeout 30` | 6,499 and 71,423 failed | 2, at 55% steal time. The 200,000 requests take 3.5 s to drain. |
| Three machines with a round trip of 50 ms, saturated | 210,000-213,000/s | 192,000-206,000 |
| The same at 200,000/s | p99 of 1,300 ms | 408 ms |

[other-workloads.md](other-workloads.md#overload) has the final runs.
