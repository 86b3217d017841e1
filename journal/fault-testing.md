# Fault testing on real processes

## Problem

The simulator runs the protocol but not Netty, the storage engine, the launcher or the command line. Faults
on real processes have to come from outside, because a fault switch in the server is a hazard, and they
should run for a user who is not root.

## How to partition

| Option | Verdict |
|---|---|
| TCP and UDP proxies | Not built. A node advertises one address to all peers, so a proxy would have to parse the peer protocol to learn the sender. It would also end connections itself, which hides TCP's retransmission backoff after a partition. |
| Firewall rules on loopback addresses | Not built. It needs root, changes the machine, and tells senders apart only if the transport binds its outgoing sockets. |
| A network namespace per node in an unprivileged user namespace, with `ip rule ... blackhole` | Chosen. Loss is silent, per direction and per protocol, and nothing outlives the run. |

Clocks use libfaketime. With `FAKETIME_DONT_FAKE_MONOTONIC=1` and `FAKETIME_FORCE_MONOTONIC_FIX=0`,
`System.nanoTime` costs 42-50 ns and sleeps are accurate, so the server needs no clock offset setting.

## Can the runner fail?

The first version passed its first run, which said little, so four defects were put into copies of the
server. Three were caught at once ([docs/fault-testing.md](../docs/fault-testing.md)). **A read without its
write-back passed four minutes of faults** (474,239 requests).

The wrong guess was that 16 hot keys would expose it. A write that reached one replica has to be read
twice before it is repaired or replaced: hot keys are replaced within about 0.1 s, and the others are read
about once a minute. Now 40% of the reads go to keys with a pending or uncertain write
(`--unconfirmed-read-fraction`), and the same seed caught the defect after 60 s. That was one violation in
one trial, so this defect remains the hardest of the four to see.

Two more weaknesses showed in the first run's log:

- With one pipelined connection per node, the median latency in a round was above 1 s in three rounds of
  five, because replies waited behind a request that was timing out. Long operations permit more
  histories. With up to 256 connections and idle ones preferred, the first two rounds of the next run
  (another seed and rate) had medians of 33 ms and 6 ms.
- Departures outnumbered joins, and the cluster shrank to three nodes, where nothing can leave. It now
  stays between one node below and four above its initial size.

On the separate machines, the power-loss test was repeated with `fsync` and `fdatasync` replaced by
no-ops. It failed, as it should, but by unavailability: no key could be read for 30 s after the restart.
The nodes' logs were not examined. The log file uses direct I/O, which that emulated power loss keeps, so
a missing `O_DSYNC` on the log would not be noticed.

## What the runs found

No lost write and no wrong answer. Besides the runs in the manual, the first storage engine passed
`faults` with seeds 1 (7 minutes, 45 faults) and 2 (15 minutes, 110 faults), and the 15-machine schedule
(commit 80a7647, 4,336,808 requests).

| Symptom | Cause | Action |
|---|---|---|
| In the very first run, a paused node resumed, drained and exited | It logged a stop signal at the instant that the shell which had started the run in the background exited. The runner had sent none. | Start long runs with `setsid`. Not seen again. |
| One round of the 60-minute run took 70 s to settle | A node that was alone in its rack handed about 1,900 small intervals to a joiner, at a steady 20-60 per second on a saturated machine. | None; the move never stalled. |
| `churn` at 10,000 requests/s failed 284 requests (`NOQUORUM`, 11 `UNCERTAIN`) within 1.5 s | Eleven JVMs shared 22 cores with other work, at a load average near 87. The median latency was already 0.4-0.9 s against a query deadline of 1.2 s. | No change. The same load on six otherwise idle cores failed none (below). CPU starvation is inferred from that, not proven. |

## Latency through failures on a shared machine

Six nodes with one data loop each, and the generator, on six cores at 10,000 requests/s, commit 6e79d11.
No request failed. The ranges cover two runs; the second repeated only the pause and the slow disk, three
times each.

| Phase | p99.9 (ms) |
|---|---|
| Steady | 20-59 |
| Node paused 2 s; after it resumes | 10-31; 13-129 |
| Node isolated; after the partition heals | 29; 59 |
| Slow disk; after it recovers | 12-123; 17-277 |
| Node killed; while it restarts | 41; 116 |
| Rolling restart | 72-358 |
| Five joins and two leaves | 774 (p99 561) |

![Latency over time in the first run](images/latency-on-six-shared-cores.png)

The spikes after a recovery first looked like a catch-up defect. They did not repeat at that point in the
second run, and its one spike above 100 ms coincided with 30-70 ms stalls in an independent process that
wrote to the same disk. Restarts and joins are slow here because the new JVMs compete with the serving
nodes for the same six cores, so `scenario` now gives joiners cores of their own when nodes are pinned.
These figures show that the command works; the steady phase alone exceeds 25 ms, so they cannot decide that
target.

## Injected defects

Each was put into a copy of the server, to show that the tests can fail.

| Defect | Test | Report |
|---|---|---|
| A read does not write back | `faults --seed 1 --nodes 4 --rate 1000` | `STALE_READ` after 60 s |
| Versions come from the clock alone | the same | `STALE_READ` 1.3 s after the first clock skew |
| `NOQUORUM` in place of `UNCERTAIN` | the same | `REFUSED_WRITE_APPLIED` after 20 s |
| An old disk is taken as intact | `scenario old-disk --nodes 3` | `STALE_READ`, and ready too early |
