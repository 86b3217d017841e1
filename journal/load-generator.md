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
| Failed requests | Ranked above every success, and printed as `failed` | Left out, they would make an overloaded server look fast. Counted as 60 s, as until 0.6.0, they were [taken for slow requests](bugs/bug-H87-redirects-and-a-slow-request-in-churn.md). |

## Result

Against six local Redis servers, with six threads on 8 vCPUs, it held 800,061 requests/s for 60 s on 5 M
keys, at 5.7 µs of CPU per request (4.6 cores). The median was 1.8 ms and p99 16 ms. The machine was shared,
and how much of that tail is the generator's own was not measured. The first 5 s at that rate had a p99 of
0.9 s, so every measurement needs a warm-up.

## 0.5.0: a generator that can saturate the batched request path

The target for three nodes became 1,000,000 requests/s, and only four cores were left for the generator. At 4-6 µs per request
it would have been the bottleneck.

| Change | Why |
|---|---|
| A read that returns its key's certain value takes no lock | Every read took its stripe's monitor twice and allocated an `ActiveKey`. Under Zipf 0.99 those cache lines moved between cores all the time. |
| Blocks of 128 keys share a lock | Writes visit the keys in turn, so the lock stays in one core's cache. |
| A lone write gets no `RegisterWindow` | It allocated a list and a map, and sorted two zones. |
| Values are written and compared in place, and replies parsed without objects | Each read copied its value and built the expected one. |

Giving each thread its own keys and checker would have been simpler. It was rejected unmeasured, because a hot key would then
arrive on one connection, which is another workload and a weaker test.

Four threads on four Xeon vCPUs, 2 M keys, against a throwaway in-memory server in C on twelve others; one run of 4 s each, steal under
0.5%. The changes were measured together, and before the one for lone writes.

| Generator | At 1.0 M/s | At 1.6 M/s | At 2.0 M/s |
|---|---|---|---|
| 0.4.0, without MGETs | Peaks at 1,290,000/s and 3.1 µs | | |
| New, a fifth of the read keys in MGETs | 2.02 µs, p99 2.4 ms | 1.61 µs, 3.4 ms | 1.45 µs, 9 ms |
| That with compact headers, Netty's Unsafe and a pre-touched heap | 1.93 µs, 1.4 ms | 1.57 µs, 2.7 ms | 1.41 µs, 23 ms |
| That with Shenandoah and huge pages | 1.85 µs, 1.9 ms | 1.43 µs, 2.1 ms | 1.30 µs, 18 ms |

The JVM options were left as they were, since their gain is 3-10%. The parallel collector was tried against Valkey: it saved a seventh at
600,000/s, but paused for 20-50 ms once 200,000 requests were queued.

The checker stays exact. `RandomHistoryTest` compares its verdicts with a brute-force search, and that caught a real mistake at seed 1,293:
the shortcut for lone writes forgot that an optimistic read had seen the write. After the fix, 1,500,000 seeds agree.

## The generator's own cost

Four threads on four vCPUs of an Intel Xeon virtual machine cost 2.0 µs per request at 1,000,000 requests/s, and 1.45 µs at
2,000,000 (`--keys 2000000 --mget-fraction 0.2`, one run against an in-memory stand-in). The p99 was then 2.4 and 9 ms, so give the generator
more cores above 1,500,000 requests/s. Deletes and `--history` make every read take a lock, which costs more.

## Targets of the scenarios

| Scenario | Target |
|---|---|
| `churn`; `churn-slow-cpu` | p99 within 1.5 times the steady p99 in every 10 s; within 5 times. Another line has the bytes moved, and the use of the busiest CPU and link. |
| The return in `kill-node`; `rolling-restart` | Within 2 times in every second |
| `kill-node`, `pause-node`, `isolate-node`, `slow-disk`, `slow-link`, `slow-cpu` | Within 2 times in every 5 s, from 10 s after the fault begins |
| `new-cluster` | Within 2 times in the first 15 s |
| `overload` | 90% of the peak is served, and p99 is within 2 times in every second from 3 s after the overload ends. `--disk-mb` makes the disk the limit. |
| `vacancy` | 90% of the peak with complete groups, and 95% of keys go straight to a replica |

## The windows of the scenarios

```sh
bin/tessaline bench scenario kill-node slow-cpu rolling-restart --routing slots --mget-fraction 0.2 \
  --nodes 6 --cores-per-node 2 --memory 4g --keys 1000000 --rate 200000 --threads 4 \
  --warm-up 30 --hold 20 --outage 60 --no-audit --plot latency.png
```

fault-testing.md describes the scenarios. With `--routing slots`, clients learn of a fault only from the
cluster; by default they avoid the node beforehand. `--proxies` does not steer them either, and `--routing plain --health-check-ms 1000` only as a balancer does that polls `/ready` every second. `--peak-fraction 0.7` replaces `--rate` by 70% of the closed-loop peak. Joining nodes get cores of their own. `--no-audit` replaces the final check of the
disks by a read-back.

Each event prints a `RESULT` line that compares the p99 of its worst **window** with that of the steady phase at the start. The line `no fault` does the same for
the steady phase itself. A line also says whether the event met the scenario's [target](load-generator.md#targets-of-the-scenarios), but a miss does not fail the run.
At the end, `FAILURES` lines count each phase's failed requests by the node to which they were last sent. A node is `affected` while the scenario breaks or removes it:

    FAILURES node killed: 7769 at 127.0.0.1:29852 (affected) {DISCONNECTED=1622, UNREACHABLE=6147}
    FAILURES node restarts: 0

A `SUMMARY` line also gives each event's failed requests and its worst second from the very start. It says `met` if none failed, and that second's p99 was within 10 ms or twice the steady value.

| Event | Windows |
|---|---|
| `churn`, `churn-slow-cpu` | Every 10 s |
| `rolling-restart`, and the node's return in `kill-node` | Every second, until each node has its slots again |
| `kill-node`, `pause-node`, `isolate-node`, `slow-disk`, `slow-link`, `slow-cpu` | Every 5 s, from 10 s after the fault begins |
| `new-cluster` | The first 15 s |
| `overload` | Every second, from 3 s after the overload ends |

`overload` and `vacancy` also compare the served rate with the peak. In `overload`, the peak is the highest closed-loop rate, before or after, with 256 to 16,384 requests per node.
A node has at most `--threads` × `--connections` × `--pipeline` requests to answer. The rest wait in the generator, and count towards the time to recover. `--disk-mb` makes the disk the limit.
