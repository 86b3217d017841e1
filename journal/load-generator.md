# The load generator

## Problem

The headline figure is a rate at a latency limit, with every answer checked. The generator therefore has to
be open loop, cheaper than the server, and the same for Tessaline and for Cassandra.

## Decisions

None of the rejected alternatives was built, so only the result below is measured.

| Question | Chosen | Rejected |
|---|---|---|
| Client | A small RESP2 driver on the generator's own event loops | A stock client reconnects and resends, which would hide failures and apply a write twice. `redis-benchmark` is closed loop and checks nothing. |
| Pacing | Poisson arrivals, sent on a 0.5 ms tick, with the wait counted as latency | Spinning takes a whole core per thread at any rate. |
| Checking values | Each byte is a function of run, key and write id | Storing the values takes as much memory as the data set. |
| Value content | Slices of 4 MiB of random telemetry text | Random bytes defeat compression, and one template compresses to nothing. |
| Collector | ZGC | A pause in the generator would count as server latency. |
| Failed requests | Counted as 60 s | Left out, they would make an overloaded server look fast. |

## Result

Against six local Redis servers, with six threads on 8 vCPUs, it held 800,061 requests/s for 60 s on 5 M
keys, at 5.7 µs of CPU per request (4.6 cores). The median was 1.8 ms and p99 16 ms. The machine was shared,
and how much of that tail is the generator's own was not measured. The first 5 s at that rate had a p99 of
0.9 s, so every measurement needs a warm-up.
