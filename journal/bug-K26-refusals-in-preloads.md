# K26: refusals without a fault in the preloads of 24 small nodes (explained)

**Found by** the benchmarks of 0.5.0. A model repeated `bench scenario vacancy --nodes 24 --memory 512m` once, with the nodes' and the collectors' logs, on 8 CPUs of a host at a load average of 60 to 90.

**What showed.** 403 of 12.4 M requests failed, with `NOQUORUM` or `UNCERTAIN`, and no answer was wrong. All failed in the first 2 s of the preload, which began with 1,024 or more requests at once.
No later one failed, even with 393,216 in flight. No node was marked DOWN. The longest safepoint of the preload took 0.34 s, and the host had almost no I/O pressure.

**Explanation.** These are each process's first requests. Nodes of up to 512m do not warm up, so they load and interpret the request path then. In a cluster of three, the first 40 writes per node took
330 ms of each node's CPU time, against 170 ms for the fourth 40. For 24 nodes that is 8 CPU seconds, which the 8 shared CPUs could not supply within the timeout. The preload cost 1,400 µs per request, and later phases 22 to 142.
The 24 nodes were not run with a warm-up as a control, and the single refusal and the timeouts on virtual machines were not repeated.

**Not changed.** It is an overload of the machine, which the README lists. A warm-up takes about 300 MB and tens of CPU seconds per node, which small nodes exist to avoid; `--max-warm-up-ms` turns it on.
