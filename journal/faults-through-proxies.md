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
| A [warm-up of the proxy](proxy.md) through such faults | Adopted |

The survivors' traps needed no remedy. Under proxies a node coordinates nothing, and the 14 traps of one survivor through a slow disk, a kill and a return were in library code, repair and the sizing of the log.

**The first runs at 277,000 requests/s** also had single seconds of 36 ms in a rack's death, 39-44 ms in its return, and 546 ms with a slow disk. We suspected hedging and reads at a cold node, and found no sign of either.
The 546 ms did not recur, and that run's CPUs had waited 129 s for the host's. What found the causes was a timeline at 250 ms beside every process's collections and traps, each thread's wait for a CPU, and a probe of the disk.

**The backlog filled the proxies' old generation.** A store that has its quorum waits up to 250 ms for a slow replica, as a copy. All those copies were promoted, and the serial collector frees that space only in a full pause.

| Copies (one proxy, 40,000 requests/s, one run each) | Promoted | Young pauses in a slow disk |
|---|---|---|
| New for each store | 27 MB in a slow disk of 7 s, 20 MB in a kill. A full pause of 89 ms followed. | 6-11 ms |
| 2,048 spare ones, discarded when the loop is idle (50,000/s) | 21 and 10 MB | Mean 2.6 ms |
| 8 MiB of spare ones, discarded likewise | 11, 7, 9 and 7 MB in two slow disks and two pauses | Mean 1.9 ms |
| 8 MiB, kept (chosen) | 8, 2, 2 and 2 MB | Mean 1.4 ms |

Discarding failed because even a busy loop often finds all its queues idle. Any stall of a quorum still promotes the requests in flight, so full pauses have not ended.

| Alternative | Result |
|---|---|
| G1 for the proxy: one thread, regions of 1 MiB, a young generation of 24 MiB | No full pause in the faults, but young pauses of 2-4 ms instead of 1.2, and remarks of 16-35 ms. Values of 8 MiB took it to 248 MiB, above the 244 that 256 MB allow. Not adopted; it deserves a run on a quiet machine. |
| A backlog of encoded bytes in reused chunks | Not built. It would save the first 8 MB too, but entries are cancelled out of order, and the local replica needs them decoded. |

**The run at 599,000 requests/s** had the second form of the table. These were its spikes above 30 ms after the first minute, in which the host took up to 16% of the CPU time:

| Coincided with | Spikes | Size |
|---|---|---|
| A full pause of a proxy | 12 | 58-109 ms |
| A stall of the disk that all nodes share, of up to 55 ms per write | 9 | 33-310 ms. The longest fell in a restart, and also made the proxies hit 117 traps. |
| Traps and young pauses of the proxies at the first return | 2 | 43 and 53 ms |
| A remark pause of a node's G1 | 2 | 36 and 43 ms |

A restarted node of two cores did not vote for 17-24 s, since its catch-up shares them with a warm-up that always ran to its limit of 30 s. For that long no hedge can hide a stall of either other replica.

**The repetition on the final code was worse in returns and restarts.** The peak had risen to 1,132,000, so it ran at 793,000 requests/s, 88,000 per proxy, on a quiet host. No request failed, and faults of one node cost little.
But about 65 of its 70 worst spikes had a full pause of a proxy, of 41-88 ms, nearly all while a node was restarting. So the spare copies are not enough. Besides the rate, two things had changed, and we did not separate them:
requests [are no longer pooled](allocation.md), so every stall promotes those in flight, and the heap has 104 MiB instead of 120. The spikes above 130 ms all had a stall of the disk.

Try first a collector without full pauses for the proxy, or larger survivor spaces, at this rate. Then the catch-up before the warm-up, `-XX:-ClassUnloadingWithConcurrentMark` for the remarks, and a disk per node.

## The collector

These are two runs at 626,000 requests/s, 70,000 per proxy. In the second, the proxies had different options and the same load for 120 s.

| Collector | Promoted | Full pauses | Longest pause | CPU time |
|---|---|---|---|---|
| Serial, survivor spaces of 1.6 MiB (before) | 136 MB | 2 | 103 ms | 127 s |
| Serial, survivor spaces of 6 MiB, promotion at the fourth collection (six proxies) | 77-81 MB | 1 each | 45-70 ms | 123-126 s |
| The same without speculative compilation | 82 MB | 1 | 104 ms | 128 s |
| Shenandoah | | 0 | 5 ms | 144 s |

**What survives is the requests themselves.** In a small cluster, the histogram of a full collection had commands, their values, rounds and batches in their usual proportions, and no cache. Any stall of a quorum leaves more of them waiting than a survivor space holds,
and copying them made young pauses of 20-49 ms. We had suspected the backlog and the caches of replies. The full pauses seemed to belong to restarts, but the old generation fills in every stall, and restarts take most of a run.
A steady load promotes about 0.15 MB/s too, probably through the queues that a connection replaces every 2 s.

Survivor spaces of 8 MiB with a young generation of 40 ended the process with `OutOfMemoryError` under thousands of clients, since the old generation shrinks by as much. Generational Shenandoah took more CPU time and memory than the plain mode in one small run.
Shenandoah costs 15% more CPU time and touches its whole heap. It was the default until the last run below.

## The catch-up before the warm-up

A restarted node of two cores voted after about 16-19 s (three restarts), and after 9-18 s if its warm-up waited for that (four restarts; commit 47ddf3cf). But `/ready` then came after 39-47 s instead of 31. It was reverted.
Most of the time remains without any warm-up. The likely reason is that a catch-up is paced to yield to clients, and its sources were 80% busy.

## The runs with Shenandoah

**We have no valid run at 70% of the peak.** The host took about 40% of the CPU time for the first 160 s, including the measurement of the peak. So the run had 225,000 requests/s, where a quiet host had given 626,000.
None of 93 M requests failed, no proxy had a full pause, the longest pause took 8-14 ms, and a proxy peaked at 197-206 MiB.

| Event | Host | Median second's p99, ms | Worst second's |
|---|---|---|---|
| No fault | Contended | 31 | 32 |
| Pause; slow link; kill; rack killed | Contended | 21-30 | 45; 34; 42; 53 |
| A node returns; a rack returns | Contended | 48; 23 | 111; 155 |
| Silent death; slow disk; loss of all packets; cut | Quiet | 5.0-6.9 | 6.4; 10.4; 7.8; 8.5 |
| The silent node returns | Quiet | 5.9 | 16 |
| Three graceful restarts | Quiet | 5.9-6.4 | 21 |

So returns and restarts still miss twice the steady value in single seconds, even at this rate. We did not attribute those seconds. One of 32 ms had no fault, pause, trap or stall of the disk.
A restarted node voted after 11-25 s, by its log, which lags by about 3 s. The proxies' warm-up took 7.3-7.8 s on the contended host.

The three modes then ran side by side at 100,000 requests/s, with no violation in 42-43 M requests each; [performance.md](../docs/performance.md#latency-through-failures) has the table. That host was contended too, and we kept no timeline.

In the earlier runs at 626,000/s with the serial collector, these causes remained beside its pauses:

| Cause | Size | What is left to try |
|---|---|---|
| The disk that all nodes share stalls for 50-110 ms, also without a fault | 200-450 ms, since traps and young pauses of the proxies prolonged it | Both should be smaller now; measure. A disk per node. |
| One of two replicas stalls while the third catches up | 20-35 ms for 250 ms | A faster catch-up; `-XX:-ClassUnloadingWithConcurrentMark` for the nodes |
| Traps at the first return | About 20 ms for 250 ms | A warm-up with a changed descriptor, for the traps that a rack's return still caused |

### Back to the serial collector

One pair of runs then had a quiet machine (under 1% steal time), nine proxies with the heap of 92 MiB, and 779,000 requests/s, which was 70% of the peak with Shenandoah:

| p99 of the phase, ms | Warm-up | Steady, 7 s | After a kill, 8 s |
|---|---|---|---|
| Shenandoah | 98 | 175 | 264 |
| Serial | 37 | 9.8 | 11.8 |

We kept no log of the collector. Probably one concurrent thread cannot keep up with 87,000 requests/s in so small a heap. The serial collector is the default again, and Shenandoah an option.
The figures of this section, and the proxies' audit and peak memory, are those of Shenandoah. Both runs were stopped after the kill. Left to try: a second concurrent thread, or more heap.

## A refusal that the comparison found

With cluster clients, the node with the slow disk answered 866 requests with `NOTREADY`. A node that has given up its share redirects a connection with multi-slot commands once that has had a failure, and the pause
just before had caused one. Each `MGET` in flight that included a redirected slot was then refused. Now only a failure since the node gave up its share counts. `RedirectTest` has the case.
At 527,000 requests/s, a pause then failed 37 requests and the slow disk after it none.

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

At 10,000 requests/s on four vCPUs, plain and cluster clients also went through all faults and six graceful restarts, in which nothing failed. Neither run had a violation.

## The audit

`bench audit --scenario proxies` accepts a failed conditional write, and no other failure at a proxy that runs.

| Code | Calls | Result |
|---|---|---|
| Before commit 79c3ad2d | 1,413,713 | No wrong answer, but 22 reads and blind writes failed, in the silent death and the cut. Those inspected were on contended keys, whose requests were then all forwarded to one node. |
| After it, which keeps those requests independent of that node | 1,469,234 | Passed |

In the second run, 19 of 85,690 conditional writes ended `UNCERTAIN` during the nine faults of nodes: 1 in the kill, 2 in the silent death, none in the pause and the two cuts, 1 each with the slow disk and link,
10 in the restarts and 4 in the rack outage. That count includes lost races, which need no fault.
A later run had 18 of 85,970, and no failed read or blind write. A defect of the audit, since fixed, ended it before the check of the history.

Two more runs passed, with all faults of nodes, and with crashes, pauses and wrong clocks of a proxy. No read or blind write failed at a running proxy.

| Commit | Calls | Conditional writes in the nine faults | `UNCERTAIN` | Of those, in the restarts |
|---|---|---|---|---|
| 7bbf5808 | 1,950,746 | 102,486 | 25 | 20 |
| abe79de2 | 1,888,042 | 94,867 | 14 | 9 |

## The first two runs in full

Six nodes of 2 cores shared 32 AMD EPYC vCPUs and one disk with the generator, which sent `MGET`s across slots and never retried. Each mode ran at 70% of its own closed-loop peak.
The plain client had a balancer's health check every second. The target for proxies is no failed request, and a worst second's p99 within 10 ms or twice the steady value, which was 7-9 ms apart from stalls of the host or disk. Bold figures miss it.
Proxies had two runs: a development build at 599,000 requests/s, and this release at 793,000.

| Event | Proxy: failed | Worst second's p99 in ms, first and second run | `UNCERTAIN` of conditional writes | Plain, 414,000/s: failed | Cluster, 527,000/s: failed |
|---|---|---|---|---|---|
| A node is killed | 0 | **21**; 17 | 4 of 9,834 | 39,352\* | 6,481\* |
| A node dies silently | 0 | 8.6; 12 | 1 of 10,438 | 47,018\* | 283,735\* |
| A node returns, twice | 0 | **35**, 14; **69**, **58** | In the two rows above | 0\* | 10\* |
| A node pauses for 2 s | 0 | **23**; **27** | 0 of 1,991 | 112 | 37 |
| A node loses all packets | 0 | **20**; 9.8 | 1 of 4,089 | 90,520 | 149,911 |
| A node is cut off from its peers | 0 | **18**; 11 | 1 of 3,878 | 153,565 | 129,039 |
| A slow disk | 0 | 11; 11 | 0 of 3,662 | 0 | 0 |
| A link of 20 Mbit/s | 0 | **56**; **32** | 0 of 3,498 | 209,766 | 46,321 |
| A rack is killed | 0 | **107**; **228** | 3 of 10,859 | 42,249 | 316,318 |
| A rack returns | 0 | **57**; **105** | In the row above | 0 | 0 |
| Six graceful restarts | 0 | **301**; **177** | 8 of 37,721 | 0† | 0† |
| Violations | 0 in 752 M requests | | | 0 in 3.3 M† | 0 in 3.6 M† |

The last three columns have one run per cell. \* ran at 277,000 requests/s, and † at 10,000 on four vCPUs, through all these faults. The other plain and cluster cells shared the machine, and ended before the final check.
The conditional writes are those of `bench audit --scenario proxies` on four vCPUs, and include lost races.

- **The longest delays through proxies** are their full collections and stalls of the shared disk ([causes](faults-through-proxies.md)).
- **Without proxies, a node's clients wait or fail with it.** A pause or a slow disk gave them a p99 of 1-3 s.
- **With cluster clients, two nodes of a group must be able to carry the load of three.** That is the likely reason why their p99 stayed above 1 s through most faults at 70% of the peak. Keep CPUs and links below about half of their capacity.

```sh
# For the other modes, replace --proxies 9 by --routing plain --health-check-ms 1000, or by --routing slots.
bin/tessaline bench scenario kill-node pause-node slow-disk disconnect-node isolate-node slow-link kill-rack silent-death rolling-restart \
  --proxies 9 --nodes 6 --cores-per-node 2 --memory 3g --keys 500000 --threads 4 --peak-fraction 0.7 --mget-fraction 0.2 --timeout 3 \
  --warm-up 10 --hold 7 --no-audit
```

**With cluster clients and more headroom,** a kill failed 1,502 of 19.4 million requests in one run, all at the killed node and in the first second. None failed in its return, whose worst second had a p99 of 7.9 ms against a steady 6.4.

```sh
bin/tessaline bench scenario kill-node --nodes 6 --cores-per-node 3 --memory 3g --keys 500000 --threads 4 --rate 150000 \
  --routing slots --mget-fraction 0.2 --timeout 3 --warm-up 20 --hold 20 --outage 20 --no-audit
```

**A vacancy and a node without a group** left 24 nodes on 8 vCPUs with 87%, 93%, 101% and 132% of their closed-loop peak in four runs of
`bench scenario vacancy --nodes 24 --keys 200000 --routing slots --mget-fraction 0.2 --split-mgets`. The later measurement has the warmer JVMs. Every sampled key went straight to a replica.
