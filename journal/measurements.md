# The runs behind the published figures

The manual gives each figure as a range. This file has the single runs, and those that did not finish.

## Throughput of 0.5.0

All runs are of commit e6ade641, on three nodes of 4 cores. Later commits change the request path only where its buffers or its window are full. No run that reached its verdict had a violation.

### Fixed rates

These ran in the order of the rows, with 2 M keys and a fifth of the read keys in `MGET`s. A cell has p99 and p99.9 in ms, server CPU in µs per request, and steal time.
The rates of a row ran in one process, from left to right.

| Run | 700,000/s (0.4.0: 420,000) | 850,000/s (500,000) | 1,000,000/s |
|---|---|---|---|
| 0.5.0 | 12.1, 18; 12.8; 1.0% | 15.7, 27; 11.1; 0.6% | 52.1, 95; 9.7; 0.5% |
| 0.4.0 | 22.4, 74; 17.9; 0.3% | 21.6, 38; 15.8; 0.2% | |
| 0.5.0, `SETNEWER` | 8.4, 13; 12.6; 0.2% | 7.7, 16; 10.5; 0.1% | |
| 0.5.0 | 5.7, 11; 11.9; 0.0% | 5.4, 11; 9.8; 0.0% | 13.5, 22; 9.2; 0.3% |
| 0.4.0 | 20.4, 43; 18.4; 0.9% | 28.4, 50; 16.2; 0.6% | |
| 0.5.0, `SETNEWER` | 9.2, 15; 12.8; 0.3% | 11.9, 21; 11.1; 0.2% | |
| 0.5.0 | 5.0, 10; 11.4; 0.0% | 5.2, 10; 9.8; 0.0% | 12.8, 27; 8.8; 0.1% |
| 0.4.0 | 21.7, 41; 18.5; 0.6% | 19.9, 34; 15.6; 0.4% | |
| 0.5.0, `SETNEWER` | 12.8, 20; 12.9; 0.6% | 10.8, 18; 10.8; 0.2% | |

With `SET`, the one run that missed 10 ms at 850,000/s had the most steal time. 0.4.0 met it at neither rate on this machine, where it had 375,000-436,000 on the next one.
Four more runs, with a thread sampler beside them, are in [thread-placement.md](thread-placement.md#what-still-limits-a-full-minute). Two of those were worse: 830,000/s had a p99 of 72 ms,
and 950,000/s was beyond the capacity. Both changed their routing every 3 s, on a host with 0.5-0.7% of steal time.

### The search, on a machine of its own

| Run | Closed loop of 8,192, for 60 s | µs per request | Rate | Confirmations that failed, with their p99 |
|---|---|---|---|---|
| 0.4.0 | 632,844 | 13.9 | 375,092 | 514,186 (58 ms), 462,767 (10.7), 416,491 (11.1) |
| 0.5.0 | Unknown | | **None within the limit of 420 s** | The output was lost with the run, and so was its verdict. |
| 0.4.0 | 750,041 | 11.0 | 436,311 | 539,092 (30), 485,183 (49) |
| 0.5.0 | 1,116,418 | 6.5 | 470,958 | 523,321 (11.5) |
| 0.4.0 | 775,398 | 10.9 | 412,041 | |
| 0.5.0 | 1,028,378 | 7.1 | 482,225 | |

In both finished runs of 0.5.0, the first two trials failed at half of the peak: 74 and 24 ms, and 11 and 18 ms. Seconds later, 94% of that rate had 2.8 and 3.1 ms. We suspect recompilation
after the change from large batches to small ones, and did not profile it. The bisection then never tried more than half of the peak. That is not the whole gap, since a minute at 523,000/s
missed too. The lost run would have reached its limit with five failed confirmations; a hang is not excluded. So **the gain over 0.4.0 at 10 ms is 1.2x there, and over 2x in two of three runs at fixed rates;
at the peak it is 1.4x.** An earlier build (969e885b, 1 M keys, three alternated runs) had 511,000-601,000 against 191,000-409,000.

### While ranges move

`bench fleet --rate 560000 --routing slots --split-mgets`, otherwise as above, while three more nodes of 4 cores were started with `--seeds`. That is 66% of 850,000. No higher rate was tried.

| Run | p99 in the 25 s before | During the moves | p99.9 | Worst 10 s over before | Duration |
|---|---|---|---|---|---|
| 1 | 6.2 ms | 8.3 ms | 14 ms | 1.5 | 41 s |
| 2 | 6.2 ms | 9.3 ms | 39 ms | 1.7 | 25 s |
| 3 | 5.5 ms | 10.0 ms | 15 ms | 2.0 | 43 s |

## Throughput of 0.3.0

Requests per second, one figure per trial. The trials ran one system per invocation of `bench compare`, Tessaline's with
`--warm-up 15` and, after the first, `--step 10`.

| System | Rate | Closed-loop peak | 512 connections, one request each |
|---|---|---|---|
| Tessaline | 354,799; 319,551; **none** | 811,024; 779,374; 595,000 | 172,671; 167,274 |
| Cassandra 5.0.9, durable | 14,929 | 45,535 | 19,112 |
| Tessaline's finished trials over durable Cassandra | 21-24x | 17-18x | 9x |
| Durable Cassandra, three separate trials without `--keep-cpus-awake` | 15,782-15,933 | 35,100-35,458 | 22,931-26,897 |
| The same in its default mode, which syncs after the reply | 27,000-31,684 | 53,877-59,665 | 39,473-50,283 |

The search lowers a failing rate in steps of 10%. Tessaline's third trial was stopped unfinished: its p99 was 12-17 ms at every rate from
428,000/s down to 227,000/s. It has no profile. [cassandra-comparison.md](cassandra-comparison.md) has Cassandra's other trials.

Release 0.4.0 served 76% to 103% of the closed-loop rate of 0.3.0, with a median of 92%, in nine alternated pairs on three nodes of 2 cores.

The rate of the finished trials is about 10 times, and their peak 13 times, that of the [baseline](baseline.md), which was measured separately.

## Latency through failures in 0.2.0

| Phase | p99.9 in ms, quiet host, two runs | Busy host, two runs |
|---|---|---|
| No fault | 9, 9 | 23, 21 |
| One node paused for 2 s; it resumes | 14, 20; 18, 14 | 60, 125; 60, 67 |
| Cut off silently; the partition heals | **31**, 11; 21, **48** | 110, 114; 213, 99 |
| Slow disk; it recovers | 12, 16; **61**, 14 | 42, 59; 100, 35 |
| Killed; it restarts and catches up | 21, 17; **223**, 19 | 37, 52; 131, 53 |
| Rolling restart, per node | 19-22 and once **95**, 15-21 | 25-36, 41-78 |

The last run on the busy host reached the checker's verdict. The other three were stopped before it.

## Five joins and two leaves in 0.3.0

The six runs on one machine were of development builds, and were stopped before the checker's verdict.
[tail-latency.md](tail-latency.md#joins-and-leaves-in-030) has each run on separate machines.

## Moves in 0.2.0

The run with values of 512 bytes reached a time limit during its read-back, before the checker's verdict. In the replacement with values of
16 KB, the only seconds with a p99 over 25 ms were two that preceded the first chunk.

## 1,000 processes of 0.1.0

The hosts are 60 virtual machines with 4 AMD EPYC cores each, in three racks, at an MTU of 1,500. Each runs about 17 nodes
with `--memory 128m`. Their network is a tunnel that uses the same cores, with a round trip of about 3 ms, and processor
speed can differ twofold between hosts. Faults run under a checked load of 500 requests/s on 210,000 keys. Joins in
earlier steps raise the size to at most 1,090. The measured version is 0.1.0, which had no replica groups.

| Measure | Target | Median | Worst | Trials |
|---|---|---|---|---|
| Gossip and heartbeat payload per quiet node | 1 KB/s | 32 B/s; the same at 100 nodes | 33 B/s | 3 |
| All peer traffic per idle node, with envelopes | 10 KB/s | 521 B/s; 531 at 100 nodes | 578 B/s | 3 |
| CPU per idle node | 2% of a core | 1.0% | **2.1%** | 3 |
| Resident memory per idle node | 256 MB | 114 MB | **353 MB** | 3 |
| Threads per node | constant | 33; 31 at 100 nodes | 35 | 3 |
| Last process launched, to all ready with one token map | 60 s | 24.5 s | 27.5 s | 9 |
| Slowest state change known everywhere, 5 joins and 2 leaves | 3 s | 1.4 s | 1.5 s | 3 |
| The same, 50 joins and 20 leaves | 3 s | **3.7 s** | **5.9 s** | 4 |
| Heal to one token map, 30 s partition | 5 s | 1.5 s | 2.5 s | 3 per shape |
| The same, 5 min partition | 5 s | 1.4 s | 1.5 s | 1 per shape |
| Crash to DOWN everywhere | 10 s | 5.1 s | 5.2 s | 3 |
| The same for a whole rack | 10 s | 6.6 s | 6.9 s | 3 |
| DOWN verdicts and bytes streamed in 5 min of pauses | 0 | 0 | 0 | 3 |
| Healthy nodes DOWN, with 80% loss or a one-way cut on 1% | 0 | 0 | 0 | 3 per fault |
| Failed requests during joins and leaves | 0 | 0 | 0 | 3 + 4 |
| Bytes streamed over the estimated data moved, 5 and 2 | 1.2 | 0.98 | 1.00 | 3 |
| The same, 50 and 20 | 1.2 | 0.85 | 0.87 | 4 |
| Fullest node over the mean, after 50 and 20 | 1.10 | 1.047 | 1.049 | 4 |
| 5 joins and 2 leaves complete | | 19 s | 20 s | 3 |
| 50 joins and 20 leaves complete | | 85 s | 90 s | 4 |
| A restarted rack votes on everything again | | 67 s | 71 s | 3 |
| Outdated generations or extra gossip entries after a rack restart, or after 100 nodes restart twice in 16 s | 0 | 0 | 0 | 3 each |

In the rows per node, the median is that of the trials' means, and the worst is the worst single node. The partitions
are a rack, half and half, and one-way, with joins and leaves begun on both sides. The data moved is estimated as one mean
share per joiner and leaver, which counts a range twice if it passes from a leaver to a joiner; the simulator has the
exact ratio. Pending ranges are a function of the token map, so they agree once a change is known everywhere.

The checker found no violation in the five load runs that reached their final read-back, 4.0 M requests in all. They
cover every kind of fault above except the crash loop. Three of the 50-and-20 trials and the timed rack restarts have
no verdict either.

![Traffic per node against cluster size](images/scaling-traffic.png)

![Propagation and detection times against cluster size](images/scaling-times.png)

### Misses and limits

- **50 joins and 20 leaves** saturate these hosts, where a node has under a quarter of a core. Gossip then waits for CPU
  time, and up to five joiners or leavers were briefly DOWN.
- **Memory.** Only the node that ran `init` exceeded 143 MB. With a 64 MB heap, the largest node had 162 MB. The present
  heap sizing has not been measured at this size.
- **Without replica groups, two failures in different racks** usually cost some ranges their quorum, because each node shares ranges with about
  500 others. With a tenth of the hosts paused at a time, 1.4% of the requests failed.
- **A restart of the whole cluster** has not been timed at this size.
- **Cold coordinators** refused up to 0.3% of the preload, which starts at full speed just after `init`.
- **A node that hears nobody** regards all others as DOWN, so the rows on loss count the views of healthy nodes. A few
  survivors of a large cluster may keep showing dead members as UP, if they are not among those members' observers.

Five load runs reached their final read-back. Two further runs ended without a verdict: one with three of the trials of 50 joins and 20
leaves, and one with the timed rack restarts and the crash loops, during which a host was lost.

The node that ran `init` reached 353 MB in a build whose heap could fill 256 MB before a full collection.

## 1,000 processes of 0.4.0

The run in the manual used a development build with replica groups and the bounded reachability check. Steal time was 0.2% in the one
sample taken on an idle host. What it leaves open:

- Idle CPU rose from 1.0% to 4.5% of a core. Five minutes later one node used 2.8%: 2.2% on its control loop, mostly receiving
  datagrams, and 0.4% on the pause meter. Cluster time and the health pings are the new traffic.
- The restart took 15-18 s until the JVMs answered, and every key was still unavailable at 45 s. Each starting node still polls all
  members for its earlier processes, which is the remaining exchange per pair of nodes. That this is the cause is a guess; there is no profile.
- The slower of the two join steps overlapped the load's preload.

## 0.4.0 against 0.3.0

Three virtual machines of 8 vCPUs each ran three alternated pairs of the command in the manual, with `--warm-up 30 --duration 12`, at
commit f3fae7c. No request failed, and no run had a violation. Steal is per run of about a minute, over all vCPUs.

| Machine | 0.3.0, thousand requests/s | 0.4.0 | Server µs per request, 0.3.0 | 0.4.0 | Steal, s |
|---|---|---|---|---|---|
| 1 | 228, 250, 220 | 229, 215, 226 | 18.2, 17.2, 19.1 | 19.4, 20.7, 20.0 | 3.2-12.8 |
| 2 | 303, 286, 222 | 260, 256, 229 | 14.7, 15.3, 19.6 | 17.6, 17.5, 19.1 | 0.4-4.9 |
| 3 | 305, 360, 286 | 288, 273, 264 | 14.4, 11.8, 15.4 | 15.8, 16.8, 17.6 | 0.2-0.3 |

One pair of flight recordings, taken side by side on one machine, showed no single cause. The data loops had 7% more samples, spread over
`ContactTable`, `KeyQueue`, the admission classes and the index's new `TableDirectory`. Nothing was tried against it.

## Fault tests and seeds before 0.4.0

Seeds 931,000,001 to 931,100,000 at commit `7190099`, as 8 runs of `bin/tessaline simulate --seed FIRST --count 12500`. Each
took 171 to 374 s on a virtual machine with 8 vCPUs. All figures are simulated.

| Measure | Count |
|---|---|
| Faults and operator commands | 1,435,162 |
| Recoveries from the loss of two or three racks | 8,887 |
| Requests: successful, and answered with an error | 61,469,782 and 5,771,649 |
| Virtual time | 60 days |
| Lost writes, stale reads, revived keys and other wrong answers | 0 |
| Seeds that fail any check | 1, whose last write the test sent to a node that had left. It passes with the test of `f6bc51e`. |

### Results on one machine

On a busy, shared 32-vCPU AMD EPYC virtual machine, with
`--node-java-options=-XX:TieredStopAtLevel=1` to save CPU. Every run passed with no violation. Requests
include the preload and the read-backs.

| `bin/tessaline bench ...` | Server commit | Faults | Requests | Failed |
|---|---|---|---|---|
| `faults --seed 60 --duration 3600 --rate 1500 --memory 256m` | 204fee1 | 424 | 5,625,997 | 2,290,647 |
| `faults --duration 1200 --rate 1500 --memory 256m`, seeds 101, 102 and 103 | d24944f | 456 | 6,080,757 | 2,277,556 |
| `faults --seed 7 --duration 780 --nodes 4 --rate 2500 --keys 200000 --cold-keys 20000 --value-size 2000 --write-fraction 0.6 --delete-fraction 0.4 --memory 256m` | 97be81c | 91 | 2,447,698 | 820,489 |
| `scenario churn kill-node kill-rack two-replicas-down kill-all empty-disk old-disk remove-node --nodes 12 --keys 2000000 --hold 10` | ef85cdb | | 15,058,281 | 141,294 |
| `scenario churn kill-node kill-rack old-disk remove-node --nodes 12 --keys 2000000 --hold 10` | 0ba91bb | | 6,627,198 | 48,579 |

Many requests fail under the fault runner because its clients keep calling dead nodes, and overlapping
faults often leave no majority. In the 60-minute run each kind of fault occurred 17 to 25 times, 54 nodes
joined, and 14,147 writes and deletes were uncertain. Its 38 rounds settled in a median of 7.7 s, and in
70 s at worst. These commits precede 0.2.0, and their `slow-disk` fault did not delay the log. Commit ef85cdb also
predates the present storage engine.

### Results on 15 machines

Nine founding nodes and five joining nodes ran on virtual machines of 2 vCPUs each (commit 1788043,
`--memory 640m`). The faults were applied to the machines, while one more machine ran:

```sh
bin/tessaline bench --host FOUNDERS --routing plain --pipeline 256 --keys 600000 --cold-keys 300000 \
  --cold-value-size 1024 --zipf 0.3 --write-fraction 0.5 --delete-fraction 0.1 --hot-key-fraction 0.1 \
  --hot-keys 16 --unconfirmed-read-fraction 0.2 --rate 6000 --warm-up 0 --duration 360 --history history.gz
```

| Time (s) | Fault |
|---|---|
| 3, 35 | Power loss of one machine, then of a rack |
| 70, 105 | Power loss of all nine |
| 145-180 | One disk limited to 10 operations/s; no request failed |
| 190-230 | One machine destroyed, and replaced by a blank one |
| 270-315 | Five joins and two leaves during a rack partition, a one-way partition and another rack partition |

The 4,216,014 requests had no violation. Every move finished, the twelve remaining nodes reported one
token map, and each rack held the same 842,706 records by count and checksum. A second run cut the power of
all nine under load and read every key back before any further write, again with no violation.

This power loss is emulated: it drops unsynced data from the page cache and keeps direct writes. It tests
that a record is written before it is acknowledged, and the syncs of tables and metadata. It does not test
that the log's `O_DSYNC` flushes a drive's own cache.

## Latency through failures before 0.5.0

Measured on 0.2.0: six nodes of 4 cores, 2 M keys, 330,000 requests/s, clients on the healthy nodes. **No request failed in any of four
runs.** The goal is a p99.9 of 25 ms. On a quiet host, 23 of 28 fault and recovery phases met it. On a busy host, whose virtual CPUs
waited 70-90 s per run instead of 2 s, none did.

| Phase | p99.9 in ms: quiet host, two runs | Busy host, two runs |
|---|---|---|
| No fault | 9 | 21-23 |
| One node is paused for 2 s, and resumes | 14-20 | 60-125 |
| It is cut off silently, and the partition heals | 11-**48** | 99-213 |
| Its disk is slow, and recovers | 12-**61** | 35-100 |
| It is killed, restarts and catches up | 17-**223** | 37-131 |
| Rolling restart, per node | 15-**95** | 25-78 |

Only one of these runs has a verdict of the checker: no violation in 95 M requests. The plot shows that run, on a busy host.

![Latency percentiles per second through each fault](images/latency-through-failures.png)

```sh
bin/tessaline bench scenario pause-node isolate-node slow-disk kill-node rolling-restart --nodes 6 --cores-per-node 4 \
  --memory 8g --keys 2000000 --rate 330000 --threads 6 --warm-up 14 --hold 5 --keep-cpus-awake --plot latency.png
```

**Five joins with two leaves miss their goal of a p99 of 15 ms.** Eleven nodes of 4 cores do not fit on the machine, so the
goal's load was not run. Measured on development builds of 0.3.0:

| Setup | Requests/s | p99 before, ms | p99 during the moves, ms | Failed requests |
|---|---|---|---|---|
| A virtual machine per node, 4 cores, a tunnelled network, 1 M keys (two runs) | 100,000 | about 55 | 289-622 | 0 |
| One machine, 2 cores per node, quiet host (one run) | 25,000 | 10 | 23 | 0 |
| The same while the host withheld 1-4 virtual CPUs (five runs) | 25,000 or 110,000 | 14-59 | 750-3,000 | 512-23,796 |

The last two rows are from `scenario churn --cores-per-node 2 --memory 4g --keys 600000`, and have no verdict of the checker.
Where the tail matters, add one node at a time: [performance.md](../docs/performance.md#joins-and-leaves) has those figures.

## 6, 24 and 96 machines

Measured on a development build of 0.2.0, which had no [replica groups](../docs/scaling.md#replica-groups).
Each node (`--memory 4g`) has its own virtual machine with 2 cores, as does each generator. One generator per six nodes
runs a closed loop on its own keys (for 35 s on 96 machines):

```sh
bin/tessaline bench --host HOST:7379 --first-key 1000000 --keys 100000 --threads 2 --concurrency 3072 \
  --warm-up 70 --duration 50
```

Rates are the mean and range of three consecutive 15 s windows per cluster, after at least 50 s of load. There were four
clusters of 6 machines, three of 24, and one for each row of 96. The checker found no violation.

| Machines | Requests/s | Per machine | Packets sent per request | Packets/s per machine | CPU µs per request, node | Outside the node | p99 at saturation, ms |
|---|---|---|---|---|---|---|---|
| 6 | 91,000 | 15,100 (14,300-16,500) | 0.34 | 5,100 | 43 | 48 | 76 |
| 24 | 167,000 | 6,950 (6,710-7,110) | 1.2 | 8,400 | 76 | 121 | 156 |
| 96 | 362,000 | 3,770 (3,740-3,810) | 2.7 | 10,000 | 131 | 235 | 392 |
| 96, `--tokens 16` | 489,000 | 5,090 (4,970-5,240) | 1.9 | 9,600 | 96 | 172 | 218 |

**Throughput per machine falls because fewer messages share a packet.** Without groups, a node shares ranges with 4, 16 and 64
peers at these sizes; with them, it has two.
Within 4%, every row costs 50 µs of CPU per request plus 120 µs per packet. With 16 tokens a node has fewer
peers, and the same 96 machines serve 35% more, at the price of
[less even ownership](token-allocation.md#fewer-peers-per-node).

A packet is that expensive because the network of these machines is a user-space tunnel on the same two cores. The node
got 0.5-0.7 of a core, the tunnel and other work outside it 0.7-0.9, and the host withheld 0.2-0.4. So the table shows the
trend, not what a physical network allows.

No request failed on 6 or 24 machines, or after the warm-up on 96. During the preload and warm-up on 96 machines, 450
requests failed (853 with 16 tokens), most of them at the one machine that had the least idle CPU.

## Mutations before 0.5.0

The first seed that caught each mutation, which varies from commit to commit. The others have directed tests.

`no-consistency` 4, `store-without-pending` 2, `no-node-majority` 5, `no-write-back` 1, `fast-read-with-pending` 2, `wall-clock-version` 16, `expiry-without-tombstone` 52, `acknowledge-before-sync` 1, `join-sent-batch` 12, `one-state-per-batch` 133, `ignored-refusal` 3, `retry-with-new-version` 1, `verdict-of-another-state` 3, `uncertain-as-refused` 28, `no-purged-round` 28, `repair-below-purged-round` 87, `purge-with-two-replicas` 5, `advance-unrecorded` 2683, `handoff-without-snapshot` 2, `no-process-ids` 3, `one-witness-takeover` 1, `no-fencing` 4, `no-snapshot-validation` 103, `no-restart-entry` 7, `vote-at-restart` 15, `unproved-with-one-witness` 41, `trust-without-proof` 50, `left-with-role` 32, `reused-generation` 1, `stale-disk-keeps-roles` 55, `no-cleanup` 3, `scan-skips-disputed-keys` 60, `backup-without-catch-up` 20, `backup-without-quorum` 496, `backup-of-erased-copy` 108, `unordered-member-versions` 3, `purge-report-tombstones` 1, `first-expiry-wins` 362, `doubled-report-expiry` 1, `halved-report-expiry` 8, `local-wall-clock` 7/22/244, `one-day-lead` 1, `wall-clock-at-start` 53, `erase-unprepared` 132, `name-conflict-ignored` 3, `init-without-reservations` 4, `level-without-all-members` 67, `single-sweep` 6.

## 84,000 seeds before 0.5.0

Seeds 1 to 84,000 on commit e87ad367, for release 0.5.0, as 84 runs of `bin/tessaline simulate --seed FIRST --count 1000`. Each
took 43 to 67 s on a virtual machine with 8 vCPUs. All figures are simulated.

| Measure | Count |
|---|---|
| Faults and operator commands | 1,164,473 |
| Recoveries from the loss of two or three racks | 7,453 |
| Rolling upgrades, and contested cluster creations | 10,983 and 18,823 |
| Requests: successful, and answered with an error | 49,216,436 and 10,414,465 |
| Virtual time | 50 days |
| Seeds that fail any check | 1 |

**Seed 26726 fails `ENDED_RESTORE`, a defect that was [fixed later](ended-jobs.md).** A node that pauses during `backup restore --match` can store a key after
that restore has ended, and overwrite a later acknowledged write of it.

## Simulated scale of 0.1.0 and 0.4.0

`bin/tessaline simulate scale --help` lists the scenarios. They run the product's classes on virtual time, with unlimited
CPU. The command prints CSV, and exits with 1 if a figure exceeds its target. `ThousandNodeTest` runs the quiet, pause, join
and partition scenarios in CI.
`FULL_IDLE` and `FULL_MONITORING` were measured on 0.4.0, and the other figures of this section on 0.1.0, without replica groups.

    TESSALINE_JAVA_OPTS=-Xmx8g bin/tessaline simulate scale --nodes 100,300,1000 QUIET STATE_CHANGE CRASH

| Scenario | Measure | 1,000 nodes, three seeds | 5,000 nodes, one seed, 26 GB heap |
|---|---|---|---|
| `QUIET` | Sent per node, with 80-byte envelopes | 588 B/s | 588 B/s |
| `FULL_IDLE` (one seed) | Sent per whole node, including cluster time and repair | 2.1 KB/s, as at 100 nodes | |
| `STATE_CHANGE` | Known everywhere | 1.0-1.1 s | 1.4 s |
| `CRASH` | DOWN everywhere | 4.7-5.0 s | 5.3 s |
| `JOIN_5_LEAVE_2` | Equal pending ranges | 1.5-1.9 s | 1.3 s |
| `JOIN_50_LEAVE_20` | Equal pending ranges | 1.8-2.0 s | |
| `CRASH_LOOP` | Sent per node at 50 restarts/s | 22 KB/s | |
| `FULL_MONITORING` (one seed) | Sent per node: without monitoring, with it, and with 100 status requests/s | 1.3, 1.9 and 2.2 KB/s | |
| `FULL_JOIN_5_LEAVE_2`, `FULL_JOIN_50_LEAVE_20` (one seed) | Bytes streamed over data moved | 1.000 | |

`FIVE_YEARS --nodes 30` replaces one node a week and adds one a month, with 16 tokens per node. The cluster ends with
90 nodes and 16 descriptor intervals per node, as at its start (one seed). Its 260 removal records take 8 KB, and idle nodes use no
connection.

### Token map

`bin/tessaline bench jmh` of 0.1.0, with 256,000 tokens, on a busy 32-vCPU AMD EPYC virtual machine:

| Operation | Target | Time |
|---|---|---|
| Find a key's three replicas | 200 ns | 95 ± 21 ns |
| Add a member | 10 ms | 0.66 ± 0.14 ms |
| Change a member's state | 10 ms | 0.22 ± 0.05 ms |
| Drop a member | 10 ms | 0.81 ± 0.17 ms |
| Build from scratch | | 11.6 ± 1.8 ms |

## Footprint of 0.1.0

Six nodes of `tessaline demo --memory 128m`, on one busy 32-core AMD EPYC machine, peaked at 237-246 MiB resident each during an
`import` and `export` of 1 M keys (547 MB).

## Details of the 1,000 processes of 0.5.0

Gossip and heartbeats had a payload of 32 B/s per quiet node, and an idle node had at most 44 threads.

## The published figures of 0.5.0 to early 0.7.0

Unless a section names a release, it is of 0.5.0, with the `fleet` workload on one 32-vCPU AMD EPYC virtual machine and one shared disk.

### 0.7.0 against 0.6.0

This section predates the changes of the collector, the allocation, the sockets and the batching that the previous one measures.

Three nodes of 2 cores ran on a 32-vCPU virtual machine. No request failed, and the checker found no violation. Figures are server CPU time per request, in µs.

**At a fixed rate, side by side.** Both releases ran at once, for six runs of 20 s, and swapped CPUs after each. Steal time was under 2%, apart from 4-11% in four of the 36 pairs. At these rates, wake-ups are most of the CPU time.

| Workload | Requests/s | 0.6.0 | 0.7.0 | Mean | Worst pair |
|---|---|---|---|---|---|
| `fleet` with `SET` | 100,000 | 38.1-39.7 | 39.0-40.2 | +0.8% | +2.4% |
| With `SETNEWER` | 100,000 | 35.4-39.2 | 36.1-38.6 | 0.0% | +6.7% |
| `SET`, beyond memory | 20,000 | 155-163 | 157-167 | +0.8% | +2.5% |
| `SETNEWER`, beyond memory | 20,000 | 143-154 | 146-154 | +0.3% | +4.9% |
| Only `SET` | 50,000 | 72.9-77.1 | 70.5-75.1 | -2.2% | -0.1% |
| Only `DEL` | 20,000 | 155-170 | 168-179 | +7.9% | +15% |

**In turns,** three runs each, at up to 1.3% steal time. The three closed loops of a release ran at once, for 8 s.

| Workload | 0.6.0 | 0.7.0 | Median | Thousand requests/s, 0.6.0 | 0.7.0 |
|---|---|---|---|---|---|
| Only `SET`, at a fixed rate | 63.2, 63.6, 64.5 | 71.5, 72.0, 68.1 | **+12%** | 50 | 50 |
| `fleet` with `SET`, closed loop | 12.4, 10.8, 12.1 | 11.9, 13.2, 12.1 | +0.5% | 315, 369, 365 | 436, 382, 426 |
| With `SETNEWER`, closed loop | 12.8, 13.4, 13.0 | 11.9, 13.5, 12.5 | -4% | 375, 372, 402 | 425, 351, 385 |
| Only `DEL`, closed loop | 14.6, 14.7, 14.6 | 56.6, 64.0, 60.4 | 4.1 times | 320, 343, 316 | 92, 79, 86 |

- **Only `SET`s** cost 72-74 µs against 80-83 with 0.6.0, in three [later runs](promise-storage.md#cost) on nodes of one core. The tables above predate the direct sockets, and disagree for an unknown reason.
- **`DEL` has a quarter of its former peak rate, and twice the latency:** a median of 3.9-4.7 ms against 2.0-2.3. By the log's layout, it writes 256 bytes per replica instead of 128.

```sh
bin/tessaline bench fleet --cores-per-node 2 --threads 2 --memory 2g --keys 500000 --rate 100000 --warm-up 25 --duration 20 --no-read-back
```

The other rows add `--setnewer-ttl 3600`, `--write-fraction 1` or also `--delete-fraction 1`; `DEL` at a fixed rate has `--keys 1000000`. Beyond memory is `--memory 512m --keys 1500000 --warm-up 15`, and a closed loop is `--concurrency 4096 --warm-up 10 --duration 8` without `--rate`.

### 0.6.0 against 0.5.0

The releases took turns on a 32-vCPU virtual machine that ran nothing else, at up to 0.3% steal time, except for 2.7% in the first `SET` run of 0.5.0. Each cell has three closed-loop runs of 20 s, in their order. No request failed, and the checker found no violation.

| Writes | Release | Thousand requests/s | Server CPU per request, µs |
|---|---|---|---|
| `SET` | 0.5.0 | 314, 460, 374 | 21.2, 16.3, 16.2 |
| `SET` | 0.6.0 | 338, 436, 537 | 18.4, 16.7, 16.3 |
| `SETNEWER` with an expiry | 0.5.0 | 407, 425, 349 | 19.2, 17.2, 18.1 |
| `SETNEWER` with an expiry | 0.6.0 | 324, 390, 486 | 19.9, 19.6, 18.0 |

The median CPU time is 3% higher with `SET` and 8% higher with `SETNEWER`. The median rate is 16% higher and 4% lower. Equal runs differ by up to 59%, so three runs do not establish a change.

```sh
bin/tessaline bench fleet --keys 2000000 --threads 6 --mget-fraction 0.2 --setnewer-ttl 3600 --warm-up 15 --duration 20 --no-read-back --keep-cpus-awake
```

For `SET`, omit `--setnewer-ttl`.

### Throughput

Three nodes of 4 cores and `--memory 8g` held 2 M keys, which fit in memory. A fifth of the read keys were in `MGET`s. Each cell is the p99 in ms
of 60 s of open-loop load, in three runs that took turns. Steal time was at most 1%, no request failed, and the checker found no violation.

| Requests/s | `SET` | `SETNEWER` with an expiry | Release 0.4.0 |
|---|---|---|---|
| 420,000 | | | 22, 20, 22 |
| 500,000 | | | 22, 28, 20 |
| 700,000 | 12, 5.7, 5.0 | 8.4, 9.2, 13 | |
| **850,000** | **16, 5.4, 5.2** | 7.7, 12, 11 | |
| 1,000,000 | 52, 13, 13 | | |

```sh
bin/tessaline bench fleet --keys 2000000 --threads 6 --mget-fraction 0.2 --rate 700000,850000,1000000 --keep-cpus-awake
```

**The highest rate within 10 ms depends on the host, and on what ran before.** Another such machine searched for it right after a minute of closed-loop load
(`--search --trial 3 --concurrency 8192` in place of `--rate`). There, p99 was 11-74 ms for the first 6 s at half of the peak, so the search tried no higher rate.

| That machine, three runs each | Rate at a p99 of 10 ms | Closed-loop peak | Server CPU per request at the peak |
|---|---|---|---|
| 0.5.0 | 471,000-482,000; **the worst run had found none after 7 minutes** | 1,028,000-1,116,000 | 6.5-7.1 µs |
| 0.4.0 | 375,000-436,000 | 633,000-775,000 | 10.9-13.9 µs |

**While ranges move,** 560,000 requests/s had a p99 of 8.3-10.0 ms, against 5.5-6.2 ms before. In those three runs, three more nodes joined and took half of the keys in 25-43 s.

#### Other systems

Each system had three nodes of 4 cores, 1 M keys and no `MGET`s. The **rate** is the highest at which read and write p99 both stay within 10 ms for 60 s.
Tessaline took turns with Valkey Cluster 9.1, which promises less. Steal time was under 1%, and no finished run had a violation.

| Storage | System | Runs | Rate | Closed-loop peak | 512 connections, one request each |
|---|---|---|---|---|---|
| The shared disk | Tessaline | 2, one with 2 M keys | 779,000-955,000 | 1,280,000-1,306,000 | 314,000-384,000 |
| | Valkey | The same | None; 506,000-653,000 for 3 s | 522,000-722,000 | 124,000 (one run) |
| | Cassandra 5.0.9, durable | 7, separately, with 5 M keys | 13,500-19,100 | 34,200-45,500 | 19,100-29,900 |
| tmpfs, so **not durable** | Tessaline | 2 | 1,079,000-1,486,000 | 1,776,000-1,902,000 | 418,000-424,000 |
| | Valkey | 2 | 515,000-561,000 | 1,813,000-1,878,000 | 373,000-416,000 |

Valkey stalls while it rewrites its logs, which on the shared disk spoiled every minute. Its best rate on a disk, in a separate run, was 540,000, and Tessaline's is 1.4 to 1.8 times that.
Where syncs cost nothing, the two have the same peak. Tessaline's rate in this table is over 20 times that of this project's [baseline](baseline.md), commit `820b05a`, which had
10,000-37,000 in separate runs with 5 M keys.

```sh
bin/tessaline bench compare --systems tessaline,valkey --keys 1000000 --threads 6 --warm-up 15 --peak-duration 5 --step 3 \
  --concurrency 2048,8192 --keep-cpus-awake
bin/tessaline bench compare --warm-up 45 --peak-duration 10 --step 5 --keep-cpus-awake --cassandra-java PATH_OF_JDK_17/bin/java
```

Both need more than 12 CPUs, and Cassandra needs `libjemalloc2`. The journal has the tuning and the single runs of [Valkey](valkey-comparison.md) and [Cassandra](cassandra-comparison.md).

#### Distance to the roofline

These bounds are derived, not measured. With the coordinator on a replica, a mean request makes 3 index lookups, and appends 600 bytes to logs.

| Bound | Assumptions | Requests/s | Share reached by a peak of 1,100,000 |
|---|---|---|---|
| Disk | 1,300 MiB/s of direct writes for all three nodes | 2,300,000 | 48% |
| CPU, unavoidable work | 12 cache misses, two socket copies and 100 messages per system call: 3 µs on 12 cores | 4,000,000 | 28% |

A request touches 24-31 cache lines, and the profile is flat. [journal/batched-rounds.md](batched-rounds.md) has what each change gained, and
[measurements.md](measurements.md#throughput-of-050) the single runs.

### Other workloads

Three nodes of 2 cores and `--memory 3g` shared an 8-vCPU virtual machine with the generator. Releases 0.5.0 and 0.4.0 took turns, for three closed-loop runs of 10 s
each. The machine's speed drifts by up to a third, so compare within a row. No request failed, and the checker found no violation.
Add the options to `bin/tessaline bench --host HOST:PORT,... --threads 2 --keys 500000 --concurrency 4096`, in place of any that they repeat.

| Workload | Options | Requests/s | 0.4.0 |
|---|---|---|---|
| `fleet` | | 439,000-641,000 | 316,000-436,000 |
| Each write is a `SETNEWER` with an expiry | `--setnewer-ttl 3600` | 516,000-637,000 | 332,000-429,000 |
| 90% writes | `--write-fraction 0.9` | 389,000-445,000 | 183,000-255,000 |
| Each read is an `MGET` of 100 keys, which count singly | `--keys-per-read 100 --concurrency 96` | 1,078,000-1,177,000 | 784,000-896,000 |
| TLS for clients and peers; four runs | `--tls-ca-file ca.pem` | 476,000-532,000 | 322,000-351,000 |
| The same on a slower machine | | 254,000-289,000 | 221,000-264,000 |
| Values of 1 MiB | `--keys 300 --value-size 1048576 --value-size-sigma 0 --concurrency 32` | **1,740-1,800** | 1,850-1,940 |
| The same, only reads | and `--write-fraction 0` | 5,070-5,430 | 4,300-4,700 |

With six nodes of one core and `--memory 2g`, each node holds half of the keys:

| Workload | Options | Requests/s | 0.4.0 |
|---|---|---|---|
| `fleet` | | 447,000-547,000 | 292,000-316,000 |
| No slot map, as behind a balancer | `--routing plain` | 394,000-419,000 | 237,000-313,000 |
| `MGET`s of 100 keys across groups | `--keys-per-read 100 --concurrency 96` | 578,000-894,000 | 429,000-519,000 |

- **Writes of 1 MiB are about 6% slower than in 0.4.0.** At these rates, the three nodes also write about as much as their shared disk can.
- On three nodes of 4 cores, with a fifth of the read keys in `MGET`s, the peak with `SETNEWER` and an expiry is 94-98% of that with `SET`.
- **512 connections with one request each** get 247,000-260,000 requests/s from three nodes of 3 cores, and 160,000-169,000 from 0.4.0
  (`bench fleet --cores-per-node 3 --memory 2g --keys 200000 --threads 6 --connections 29 --pipeline 1 --concurrency 512`).
- **One request at a time** (`valkey-benchmark -c 1`, 18 runs) gives 6,070-7,530 `GET`s or 1,580-1,830 `SET`s per second. The medians are within 3% of 0.4.0's.
- **With a new connection per request** (`valkey-benchmark -k 0 -c 1000 -t get`), one node serves 7,650-7,830 per second, as 0.4.0 does.
- **24 nodes of one core** spend 25-43 µs of CPU per request, and three spend 10-17, so the ratio is 1.7-2.9. Most of that comes from filling one 32-vCPU machine and its disk:
  eight separate clusters of three nodes on it spend 20-30 µs, and 24 nodes 1.2-1.4 times that. The command is
  `bench fleet --nodes 24 --cores-per-node 1 --memory 2g --keys 1000000 --threads 7 --concurrency 8184 --warm-up 25 --duration 8 --no-read-back`.

[The journal](other-workloads.md) has the single runs of this section and of Overload.

### Latency in many moves at once

Five nodes join seven while two leave, which ends in unequal racks. Clients follow the slot map, and read a fifth of their keys by `MGET`. The checker found no violation.

**With 5-7.5 GB of values per node, p99 rises about threefold.** Each node had a virtual machine of 4 vCPUs, on the network described below, at
140,000 requests/s. That is well below their capacity. Three such clusters each ran both releases.

| Release | Steady p99, ms | Worst 10 s over steady | p99.9, ms | Duration | Failed requests |
|---|---|---|---|---|---|
| 0.5.0 | 18-25 | 2.6, 3.1; in the third run 2.6, apart from two stalls of 1.5 s and 3 s | 70, 75, 1,100 | 155-272 s | 0, 0, 15,668 in the longer stall |
| 0.4.0 | 23-45 | 8.7, 12, 15 | 204-662 | 80-89 s | 0 |
| 0.5.0, every node loses a third of its CPU; 0.4 GB per node, two runs | 23, 30 | 2.6, 3.2 | 73, 98 | 45, 77 s | 0 |
| 0.4.0, the same | 28, 255 | 111, 10 | 2,700, 3,100 | 24, 48 s | 0 |

On one machine, nodes of 2 cores ran at 167,000 requests/s, which is 70% of their highest rate at a p99 of 10 ms. They already use 1.5-1.8 cores each, since they have many peers.
0.4.0 took turns at 100,000. Each run moved 1.9-3.3 GB. No request failed, and steal time was under 1%.

| Release and links, three runs each | Steady p99, ms | Worst 10 s over steady | p99.9, ms | Duration |
|---|---|---|---|---|
| 0.5.0, 1 Gbit/s | 4.6-7.3 | 2.3, 2.4, 3.2 | 15-24 | 56-66 s |
| 0.5.0, unlimited | 4.3-4.9 | 2.7, 2.8, 2.8 | 15-29 | 32-58 s |
| 0.4.0, 1 Gbit/s | 6.3-8.9 | 24, 31, 123 | 236-1,143 | 10-23 s |
| 0.4.0, unlimited | 6.8-7.4 | 15, 32, 109 | 192-867 | 14-18 s |

```sh
bin/tessaline bench scenario churn --nodes 7 --cores-per-node 2 --memory 4g --keys 1000000 --cold-keys 60000 --threads 6 --rate 167000 \
  --routing slots --mget-fraction 0.2 --split-mgets --timeout 3 --warm-up 12 --hold 10 --no-audit --keep-cpus-awake --link-mbit 1000
```

### Overload

Three nodes of 2 cores on an 8-vCPU virtual machine were offered three times their peak for 10 s, three times each with
cluster and with plain clients. **No request that was sent failed**, no node exceeded its `--memory`, and the checker found no violation.

| Limit | Served, requests/s | Of the peak | Worst p99 from 3 s afterwards, over the steady p99 | 0.4.0 served |
|---|---|---|---|---|
| CPU | 659,000-834,000 | 76-115% | 0.6-1.4 | 370,000-408,000 |
| `--link-mbit 200` | 74,000-77,000 | 91-94% | 0.7-1.7 | 66,000-68,000 |
| `--link-packets 5000` | 459,000-497,000 | 97-107% | 1.1 | 243,000-281,000 |
| `--disk-mb 15` | 64,000-66,000 | 94-99% | 0.3-1.0 | 50,000-62,000 |

The CPU row varies with the machine's speed, and the peak is the best of eight samples. On a slower machine, three more runs served 71%, 98% and 103%.

```sh
bin/tessaline bench scenario overload overload overload --nodes 3 --cores-per-node 2 --memory 3g --keys 500000 --threads 2 --connections 2 \
  --routing slots --mget-fraction 0.2 --split-mgets --timeout 3 --warm-up 10 --hold 10 --no-audit --rate 20000 --disk-mb 15
```

**Clients must bound their outstanding requests**, because a node slows them instead of refusing. These clients had at most 49,152 in their sockets, which took under 1 s to drain.
The table was measured with an earlier generator, which dropped its unsent requests when the overload ended. The command above sends them, so its recovery takes longer than the table shows. With 200,000 in the sockets, the limited disks needed 2.7-2.9 s, and a client timeout of 3 s then fails many requests.

#### One heavy client

A light client sends a `SET` or a `GET` every 10 ms to nodes of 2 cores and `--memory 512m`, or `2g` in the last row. Each row has three runs, and no request of 0.5.0 failed.

| Heavy clients | The light client's longest wait | 0.4.0 | The heavy clients get | 0.4.0 |
|---|---|---|---|---|
| One pipelines `GET`s and reads 2 MB/s; the light values have 40 KB | 5-25 ms | 5.1-5.2 s | 2 MB/s | 2 MB/s |
| 32 send `MGET`s of 200 values of 20 KB | 112-130 ms | 86-109 ms | 201-236/s | 5-7/s; most are refused |
| 128 do so | 114-126 ms | 88-101 ms | 215-256/s | 1-3/s |
| 100 per node pipeline `GET`s of one value of 200 KB, on a busy host | 230-355 ms | 720-1,015 ms | 11,100-12,000/s | 8,800-10,800/s |
| 5,000 open TLS connections to a restarted node, with RSA-3072 and P-384 | 0.6-1.2 s; p99 13 ms | 30-48 s | 3,840-3,970 connections in a minute | 0-260 |

### Measured speed

These are single runs unless noted, on AMD EPYC virtual machines. Clusters have three nodes of 4 pinned cores, which share one
disk that does 76,000-94,000 random reads/s. p99 is the higher of read and write p99. The checker found no violation.

#### Hot keys beyond memory

With 5 M keys and `--memory 2g`, **300,000 requests/s ran for 10 minutes at a p99 of 5.2 ms**, with no failure. p99.9 was 23 ms, and the p99 of the worst 10 s was 40 ms.
Each node was limited to 2,348 MiB including the page cache. After a load or a start, the rate is lower until every key has been written once, because 12-15% of the reads then use the disk.

```sh
bin/tessaline bench cold-data --cold-ratio 0 --memory-limit 2348 --keys 5000000 --threads 6 --warm-up 25 --trial 8 \
  --rate 300000 --duration 600 --keep-cpus-awake
```

The command must be allowed to create memory cgroups: below its own with cgroup v1, or below `--cgroup DIRECTORY` with v2, which is untested.

On nodes of 2 cores with no limit on the page cache, the peak on those keys was 292,000-296,000 requests/s, against 109,000-124,000 with 0.4.0. Those are three alternating runs with `--concurrency 8192 --mget-fraction 0.2`.

#### Uncached keys

Three nodes of 2 cores and `--memory 192m` held 1.4 M keys **on tmpfs**, a third of them in the log. A cluster of 0.6.0 ran beside them. Each cell has three runs.

| Load | Thousand requests/s | 0.6.0 | CPU per request, µs | 0.6.0 |
|---|---|---|---|---|
| Uniform `GET`s, closed loop | 47, 65, 58 | 42, 54, 48 | 110, 79, 87 | 121, 98, 109 |
| `SET`s, closed loop | **59, 66, 58** | 15, 17, 15 | 100, 88, 99 | 304, 265, 292 |
| `fleet` at a fixed rate | 15 | 15 | 276, 243, 245 | 300, 318, 319 |

After a preload, the first row is this command. The others have `--write-fraction 1`, or `--rate 15000` in place of the last two options.

```sh
bin/tessaline bench --host HOST:PORT,... --threads 1 --keys 1400000 --no-preload --no-read-back --zipf 0 --write-fraction 0
```

#### Hot keys among cold data

Each node had `--memory 1g`, of which storage then got 640 MiB, and was limited to 1,400 MiB, page cache included. It serves 200,000 hot keys, first alone and then among
6.8 GiB of imported values of 2 KiB to 1 MiB, which are read and overwritten at 20 MiB/s.

| Load on the hot keys | Alone | Among cold data, from 15 s after the import |
|---|---|---|
| p99 at 400,000 requests/s, for 8 s | 3.8 ms | 6.9 ms |
| p99 at 600,000 requests/s, for 8 s | 5.6 ms | 10.1 ms |
| Peak requests/s | 1,017,000 | 691,000, and 295,000 in the first 15 s |

```sh
bin/tessaline bench cold-data --memory 1g --memory-limit 1400 --keys 200000 --threads 3 --node-argument=--max-warm-up-ms=0 \
  --warm-up 18 --trial 15 --rate 400000,600000 --duration 8 --keep-cpus-awake
```

#### Short expiries

New keys with `EX 5` are written at a sustained **10,000-25,000 per second**, and purged a tenth to a third faster. No write failed, and a pipeline took up to 1.1 s.
In these three runs of 8 minutes, three nodes with `--memory 2g` shared 8 vCPUs, and six connections each pipelined 500 `SET`s of 100 bytes. Two runs also held 4 M permanent tombstones and 4 M unexpired keys.

#### The engine alone

`StorageBenchmark` loads records with the memory of `--memory 2g`, and overwrites them twice at full speed in a scattered order. Space includes the log, and the other figures are of the second pass.

| Data | Disk space per byte of data: at the end, at most | Bytes written per byte | Rate |
|---|---|---|---|
| 50 GB of JSON in values of 32 KiB, on tmpfs | 0.33, 0.64 | 1.4 | 118 MB/s |
| 25 GB of such values, on a disk | 0.54, 0.85 | 1.4 | 166 MB/s |
| 15.7 GB of JSON in values of 560 bytes, on tmpfs | 1.6, 1.7 | 3.3 | 40,000 writes/s |
| 50 GB of such values, modelled at 1/32 scale | 0.8, 1.0 | 4.7 | 29,000 writes/s |
| That model with random bytes | 1.9, 1.9 | 17 | 39,000 writes/s |

After a kill, opening the directory takes from 1.2 s with a log of 0.9 GB to 9.0 s with the largest log, both with an empty page cache.

```sh
./mvnw -q -pl tessaline-server -am package -DskipTests
cd tessaline-server/target
java --enable-native-access=ALL-UNNAMED -XX:+UseZGC -Xmx512m -DvalueBytes=32768 -cp 'classes:test-classes:lib/*' \
  dev.tessaline.server.storage.StorageBenchmark /tmp/engine 1280 stream:1526000 overwrite:1526000 overwrite:1526000
```

### 1,000 real processes

The hosts are 51 virtual machines with 4 cores each, in three racks. Each runs about 20 nodes with `--memory 128m`, and saturates while they all start.
Their network is a tunnel on the same cores, with a round trip of at least 1 ms and an MTU of 60,000. The figures are from one run of these steps, with a power loss of all
hosts before each `restart`:

    start:35 idle:20 idle:1 join_5_leave_2:25 pauses:60 halves_partition:30 idle:2 crash:10 restart:55 idle:25 restart:52

| Measure | Result |
|---|---|
| Peer traffic of an idle node | 1.1 KB/s; 8.7 KB/s at worst |
| CPU of an idle node | 1.3-1.4% of a core; 3.1% at worst |
| Resident memory of an idle node | 137-144 MB; 159 MB at worst |
| First start, until all nodes are ready | 26 s |
| Restart after a power loss, until all nodes are ready | 32-33 s |
| Five joins and two leaves, until all are complete | 13 s |
| A state change, until every node knows it | 1.6 s at worst |
| The end of a 30 s partition with changes on both sides, until all token maps are equal | 1.6 s |
| A crash, until every node regards it as DOWN | 5.1 s |
| False DOWN verdicts, during the restarts and 60 s of 2 s pauses | 0 |

From the joins on, a checked load of 500 requests/s ran on 30,000 keys. Its 162,418 requests had no violation, and the writes just before each power loss survived it. 7,633
failed, which is about what the partition explains.

Those figures are of release 0.5.0. Commit 1f7843c2, before the last fixes of 0.6.0, ran once as 150 processes with `--memory 64m` on one machine of 32 vCPUs, with a driver that is not in this repository. Its checked load had no violation.

| Fault | Result |
|---|---|
| 20 pauses of 2 s, each of 15 nodes | No DOWN verdict and no move |
| 15, 20 or 30 nodes receive nothing for 14 s | No false verdict among the others |
| A two-way and a one-way partition of 40 s, with a join on each side | One token map within 1 s of the heal |
| All but 12 nodes die | After 14 s, the survivors regard them as DOWN and are not ready |

#### Limits

- **`export` visits the ranges in turn**, and read about 430 keys/s here. Use a backup at this size.
- **Verdicts are local after most nodes have failed.** A node that hears nobody regards all others as DOWN. One that reaches under half of the members probes them all, 128 per second, and regards the silent ones as DOWN. That takes about 15 s with 100 members, and 45 s with 1,000.
- Packet loss, rack restarts and 50 concurrent joins [have not been run](measurements.md#1000-processes-of-010) at this size on real processes of this release.

### Simulated

These scenarios run the product's classes on virtual time with unlimited CPU, as 1,000 nodes of 256 tokens. `simulate scale --help` lists the others.

    TESSALINE_JAVA_OPTS=-Xmx8g bin/tessaline simulate scale --nodes 1000 QUIET STATE_CHANGE CRASH JOIN_5_LEAVE_2 PAUSES

| Measure | Three seeds |
|---|---|
| Gossip and heartbeats of an idle node, with 80 bytes of headers per datagram | 592 B/s |
| A state change, until every node knows it | 0.9 s |
| A crash, until every node regards it as DOWN | 4.9-5.5 s |
| Five joins and two leaves, until all nodes agree on the moving ranges | 0.7-0.9 s |
| DOWN verdicts in five minutes of 2 s pauses | 0 |
