# Faults through proxies

## Question

At 70% of the peak, with `MGET`s across slots, no request should fail in any single fault, and the worst second's p99 should stay within 10 ms or twice the steady value.
The scenarios could not show that: they skipped the first 10 s of a fault, had no silent death, and moved plain clients off a node before they broke it.
They now have `--proxies`, `silent-death`, `disconnect-node`, a balancer's health check and a `SUMMARY` line. [performance.md](../docs/performance.md#latency-through-failures) has the figures.

A silent death first gives both ends of the node's link a wrong link address. A blackhole route would return errors to local senders, which is not silent.

## What missed the target

**The first fault after the start.** A kill cost one second of 27 ms against a steady 7.3. The silent death after it cost nothing, although it gives the proxy less to go on, so hedging was not the suspect.
A small cluster with `-Xlog:deoptimization` confirmed another cause: the proxy hit 31 traps of compiled code in the second of its first kill and none in its second kill, whose worst p99 was 6.6 ms against 32.
A surviving node hit 14.

| Remedy | Result |
|---|---|
| `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` | 5 traps instead of 31, in one run whose latency was too noisy to compare. Not adopted: it [costs 10-20% of CPU](tail-latency.md) for good, to save one second once. |
| A warm-up of the proxy that loses a connection | Not built |

**A rack's return** had single seconds of 44 and 23 ms, and four of 13-17 ms. **Two graceful restarts** had a p99.9 of 22 and 31 ms. The causes were not found. While one replica is missing, no hedge can hide
a pause of either other one, and all six nodes shared one virtual disk with the restarting node's warm-up. That is a guess. Hedging and routing were not changed.

The run with these faults was ended after two of six restarts, since each took 44 s, and before it had printed its counts of failed requests.

A later run on G1, whose CPUs waited 129 s for the host's, failed no request. A rack's death had one second of 36 ms, and its return seven above the limit, up to 39 ms.
**The slow disk** had 11 seconds of 14 above it, up to 546 ms, where the earlier run's whole phase had a p99 of 9.1 ms. One run cannot separate the host, the collector and a regression. It needs a repetition.

## A refusal that the comparison found (open)

With cluster clients, the node with the slow disk answered 866 requests with `NOTREADY`. The cause is inferred from the code. A node that has given up its share redirects a connection with multi-slot
commands once that has had a failure, and the flag never expires: the pause just before had set it. Each `MGET` in flight that then includes a redirected slot is refused. The design before the cluster port had the same flag, but
refused a read only for a redirected write of the same key. The likely fix is to count only failures since the node gave up its share. In a small run in which the pause had failed one request, the slow disk failed none.

## The three modes at a low rate

Six nodes, the generator and two proxies shared three vCPUs at 3,000 requests/s, in one complete run per mode and without a violation. The figures are failed requests.

| Event | Proxy | Plain | Cluster |
|---|---|---|---|
| Kill | 0 | 349 | 112 |
| Silent death | 0 | 886 | 2,197 |
| Pause of 2 s | 0 | 0 | 1 |
| Loss of all packets for 7 s | 0 | 708 | 3,525 |
| Kill of a rack | 0 | 238 | 244 |
| Returns, two graceful restarts, a slow disk | 0 | 0 | 0 |

## The audit

`bench audit --scenario proxies` accepts a failed conditional write, and no other failure at a proxy that runs.

| Code | Calls | Result |
|---|---|---|
| Before commit 79c3ad2d | 1,413,713 | No wrong answer, but 22 reads and blind writes failed, in the silent death and the cut. Those inspected were on contended keys, whose requests were then all forwarded to one node. |
| After it, which keeps those requests independent of that node | 1,469,234 | Passed |

In the second run, 19 of 85,690 conditional writes ended `UNCERTAIN` during the nine faults of nodes: 1 in the kill, 2 in the silent death, none in the pause and the two cuts, 1 each with the slow disk and link,
10 in the restarts and 4 in the rack outage. That count includes lost races, which need no fault.
