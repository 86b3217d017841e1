# K26: refusals without a fault in the preloads of 24 small nodes (explained, open)

**Found by** the benchmarks of 0.5.0. A model repeated `bench scenario vacancy --nodes 24 --memory 512m` once, with the nodes' and the collectors' logs, on 8 CPUs of a host at a load average of 60 to 90.

**What showed.** 403 of 12.4 M requests failed, with `NOQUORUM` or `UNCERTAIN`, and no answer was wrong. All failed in the first 2 s of the preload, which began with 1,024 or more requests at once.
No later one failed, even with 393,216 in flight. No node was marked DOWN. The longest safepoint of the preload took 0.34 s, and the host had almost no I/O pressure.

**Explanation.** These are each process's first requests. Nodes of up to 512m do not warm up, so they load and interpret the request path then. In a cluster of three, the first 40 writes per node took
330 ms of each node's CPU time, against 170 ms for the fourth 40. For 24 nodes that is 8 CPU seconds, which the 8 shared CPUs could not supply within the timeout. The preload cost 1,400 µs per request, and later phases 22 to 142.
The single refusal and the timeouts on virtual machines were not repeated.

**Control.** `bench scenario new-cluster --nodes 12 --memory 512m` ran alternately without and with `--max-warm-up-ms=30000`. It was pinned to 4 CPUs, on a host at a load average of 100 to 150, and sent 3,000 requests/s.

| Warm-up | Failed in the first 25 s of load | Failed later | Steal time |
|---|---|---|---|
| None | 214 | 0 | 0% |
| 30 s | 0 | 0 | 0% |
| None | 2,782 | 0 | 13-25% |
| 30 s | 0 | 0 | 21-25% |

All failures were `NOQUORUM` or `UNCERTAIN`. No node was marked DOWN, and no answer was wrong.

**Not changed.** A warm-up takes about 300 MB and tens of CPU seconds per node, which small nodes exist to avoid. A few requests before `/ready` would load the classes, but the figures above show that half of the cost
remains after them. The README names `--max-warm-up-ms`.

**Test.** `WarmUpIT.firstRequestsOfSmallNodesTakeLittleMoreCpuTimeThanLaterOnes` is expected to fail. It measures the cause, which was 15 times the later CPU time, since the refusals need a busy host.
