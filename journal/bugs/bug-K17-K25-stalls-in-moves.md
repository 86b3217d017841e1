# K17 and K25: a stall of 3 s, and a run that did not settle, in five joins and two leaves (not reproduced)

**Found by** the benchmarks of 0.5.0, [once each](../moves-under-load.md#failures-that-remain-unexplained). A model repeated the scenario once on one machine, with the nodes' logs, safepoint logs and a thread dump per minute.

```sh
bin/tessaline bench scenario churn --nodes 7 --memory 512m --keys 200000 --cold-keys 20000 --rate 10000 \
  --routing slots --mget-fraction 0.2 --split-mgets --timeout 3 --warm-up 12 --hold 10 --no-audit
```

The twelve nodes and the generator were pinned to 8 CPUs of a host at a load average of 127.

**K25.** The moves settled after 124 s, and streamed 776 MB. So on a busy host this scenario can exceed that run's limit of 120 s with no hang. That supports "only slow", but the lost logs leave it unproved.

**K17 stays unexplained.** No request timed out, no node was marked DOWN, and the longest safepoint took 0.7 s. But a node held about 0.2 GB instead of 5 GB, the rate was a fourteenth, and there was no tunnel, which is the suspect.
The shared disk had no room for the original size. There is no test, since no cause is known.

**Failed requests.** 24 of 2.0 M, all in one second, exceeded the generator's five redirects at a leaving node. Five to nine seconds earlier, the nodes had one after another reported a joiner as slow, which changes its share of the slots.
That fits [K33](bug-K33-redirect-loops.md), in which differing slot maps bounce a command; the maps were not recorded. No answer was wrong.
