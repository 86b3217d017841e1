# The fleet's load through failures, locally and on real machines

## Problem

On 60 machines, 0.4.0 refused millions of requests during a return and during joins, at under half of the fleet's load. The goal was
4.5 M requests/s on at most 512 cores through a power loss, a return, five joins and two leaves: no violation, no refusal, a steady p99 of 100 ms, and twice that in any 10 s.
**The last run reached the rate, with no violation or refusal, and the latency goal during moves. It missed the steady p99 by a sixth, and the power loss by far.**

## Runs on virtual machines of 8 vCPUs

Each row is one run. The network is a user-space tunnel with a round trip of 2-3 ms. No run had a violation.

| Servers, load | Build | Steady p99 | What it showed |
|---|---|---|---|
| 9, 680,000/s | Batched rounds, old slot map and pacing | 10.7 s | One machine with 50% steal carried 55 MB/s and backed up every generator. Moves caused 23,000 `NOQUORUM`. |
| 30, 2.25 M/s | First slot shares and pacing | 218 ms | No refusal at the loss or the return. 233,000 failures in the moves, 90% in one group: its members shed slots to each other until all were unfit, and then the slowest got a third again. |
| 57, 4.5 M/s, no fault | Sheds only to fit peers | 2.9 s | Two members of one group had 4 vCPUs of steal. Racks were dealt in turn, so group members were neighbors and may have shared hosts. Later runs assign racks in blocks. |
| The same, with an idle loop on every vCPU | | 3 s or more | Steal fell by a quarter, and more requests failed. Not used again. |
| 57, 4.5 M/s, all faults | Also a bounded loop queue | 476 ms | 3.9 M failures. For 10 s after the moves began, nearly every node returned `NOQUORUM`, 255,000 in all. Two members of one group had 3-4 vCPUs of steal then, and connections per node rose from about 60 to 300. Why other groups failed too is not established. |
| The same | | 4.7 s | Repeated because 42 other benchmark machines had run beside the first. That was not the cause: 4.0 M failures, and more machines with steal. |

The closed-loop preloads, which retry, had 20 M and 1.9 M failed attempts in the last two runs, nearly all timeouts and the lost connections after them.

The median machine was 60% idle, and answered in about 20 ms. So the limit is the slowest group, and the cores needed on such hosts were not determined.
What is left to try: a slow group's overflow cannot go anywhere, a node needs several seconds to shed, and a saturated node lets commands wait
beyond the clients' timeout instead of refusing them.

## After the changes to moves

[moves-under-load.md](moves-under-load.md) has the changes, and the cause of the `NOQUORUM` above. From here on we started a fifth more machines than needed, measured their steal
time for 10-12 s under a synthetic load, dropped the worst, and put the worst third of the rest in one rack. That predicts little: a machine with 0.2% then lost half of its
vCPUs throughout. No run had a violation, a `NOQUORUM` or an `UNCERTAIN`.

| Servers, load | Build | Steady p99 | Worst 10 s: loss; return; moves | What it showed |
|---|---|---|---|---|
| 30, 2.37 M/s | Admission of handoffs, and queries to the faster replica | 65 ms | 540; 91; 336 ms | The returned node never caught up. Two requests failed after five redirects. The retrying preload had timeouts at a machine with 50% steal. |
| The same, with `--data-loops 2` and no power loss | The same | 83 ms | 734 ms in the moves | The median fell from 31 to 27 ms. The peak was in a group with one member at share 0, whose other two each sent over 100 MB/s; neither lacked CPU. |
| 57, 4.5 M/s | Also a pre-touched heap, stores kept during a catch-up, and redirects that end | 117 ms | 9,388; 12,673; 119 ms | See below. The returned node voted 30 s after it listened. |

In the last run, the machine that lost power was drawn before the run, and its group already had a member at share 0, with 3 vCPUs of steal. Every quorum then needed that member.
The survivor coordinated 137,000-154,000 of 237,000 requests/s at 120-130 ms each, with 1.4 cores, and sped up to 285,000/s as the steal fell. We did not establish whether the limit was the slow
member's tunnel, or the windows: four batches of 192 KiB on each of four loops carry about 60 MB/s at a round trip of 50 ms, and its stores needed 45. A window that follows
the round trip is the next thing to try. Scaling 456 cores by 237/150 gives the estimate of 720.

The slow member also changed its share 29 times in two minutes, because it looks fit whenever it has no load. Each attempt delays every `MGET` that touches it. That is one suspect for the steady p99.

## One machine, against 0.4.0

Three nodes of 2 cores, six runs per cell (three on links of 1 Gbit/s), each on its own virtual machine. The first two columns alternated on the same machine; the
third ran there afterwards. Figures are the worst window's p99 over the steady p99, for which the goal is 2. The highest rates at a p99 of 10 ms were 36,000-106,000/s for 0.4.0,
35,000-155,000 for the earlier build and 54,000-195,000 for the later one. They vary so much because these machines' p99 is near 10 ms at any rate. So the rates are not the 70% that the goal names,
and **0.4.0 had the easier load**.

| Event | 0.4.0 at 50,000/s | Earlier 0.5.0 at 120,000/s | Later 0.5.0 at 90,000/s |
|---|---|---|---|
| New cluster | 126-274 | 0.5-1.8 | 0.8-1.4 |
| Killed | 1.3-4.9 | 1.0-9.2 | 1.1-3.1 |
| Returns after 60 s | 4.5-13 | 3.6-450 | 2.5-228 |
| Rolling restart | 9-36; once 2,525 failures | 6-386 | 124-596; once 85,225 failures |
| Paused | 0.7-1.1 | 0.1-1.0 | 0.6-1.5 |
| Cut off | Fails until the heal | 1.5-5.7 | 1.4-2.3 |
| Slow disk | 1.3-4.3 | 1.2-2.0 | 0.9-7.0 |
| Slow link | Fails throughout | 0.7-641 | 0.9-636 |
| A quarter of the CPU | 1.5-15 | 1.3-33 | 1.8-24 |

**Restarts were worse than in 0.4.0.** Latency climbed for up to 15 s while the restarted node was warming up with a share of 0. Polling all slot maps during a restart
showed why: a peer learns of the new process before it gets that process's slot report, and assumed a full share for 0.4 s. A client that loaded its map then sent a third of its load to the cold node.
A member whose report has disappeared now gets no slots until its next one. [restart-latency.md](restart-latency.md) continues from there.

Five joins and two leaves, on seven nodes of one core at 40,000/s, alternated on a busy machine: the worst 10 s had a p99 of 567, 350, 209 and 363 ms in 0.4.0, and 83, 164 and 326 ms in 0.5.0.
The fourth run of 0.5.0 had not settled at its limit of two minutes, about twice the usual time for the moves; its logs were lost, and it is unexplained.
The nodes held about 50 MB each, not the goal's 5 GB. `churn-slow-cpu` and `vacancy` ran only as smoke tests.

| Overload: share of the closed-loop peak that was served | 0.4.0 | Later 0.5.0 |
|---|---|---|
| CPU | 102-136% of 171,000-244,000/s | 126-161% of 154,000-375,000/s |
| 200 Mbit/s | 95-101% of 63,000-66,000/s | 89-95% of 77,000-80,000/s |
| 5,000 packets/s | 240-278% of 21,000-27,000/s | 292-297% of 41,000-46,000/s |
| 15 MB/s of disk | 91-102% of 50,000-52,000/s | 125-131% of 46,000-48,000/s |

This scenario is weaker than intended. A closed loop of 1,024 requests per node underestimates the capacity, most of all where packets are the limit, so
three times that peak is less than three times the capacity. And three nodes do not reproduce the collapse that 0.4.0 showed on six.

## A week of the fleet's life, on 0.7.0

Two questions need separate machines:

- Do a death, its healing, a rack's power loss, five joins and two leaves pass unattended over a network, at 11,250 requests/s per node through proxies, with gigabytes per node?
- Do clones, exports and promises survive a power loss that drops unsynced writes? SIGKILL keeps the page cache, and the emulated power losses predate those files.

The smallest cluster for them has two replica groups, one spare, five joiners and one application host per rack.

It ran once, on commit e233145d and 15 virtual machines of 4 vCPUs, with a round trip of 2 ms through a user-space tunnel. Each of the six first nodes had `--memory 2g` and 4.2 GB of values, which were 1.5 GB of files.
Each application host ran two proxies and one generator, with `--routing plain --keys 200000 --cold-keys 160000 --mget-fraction 0.2 --rate 22500`. The total stayed 67,500/s when the cluster grew to nine nodes.

### The week

No request of 46.9 M failed, and the only commands were the two `leave`s. The table has the highest p99 of any 10 s.

| Event | Seconds | On two copies | All hosts | The host with under 20% of steal time |
|---|---|---|---|---|
| Steady | 69 | | 60 ms | 19 ms |
| A machine, which is also a seed, is destroyed | 307 | Half of the keys | 24 ms | 20 ms |
| The spare clones it | 31 | Half of the keys | 24 ms | 21 ms |
| A rack loses power silently | 61 | All keys | 77 ms | 31 ms |
| Its nodes start without their restart proofs, and catch up | 22 | All keys | 70 ms | 18 ms |
| Five join and two leave | 83 | | 166 ms | 26 ms |

The high figures follow the steal time of the application hosts. One had 51-67% from the middle of the rack's outage to the end of the week, and the second had 25-48% for 15 s of the moves. The third used the same nodes at the same time.
Leaves and joins took the same 60-80 s for 0.9-1.5 GB each, which is 12-20 MB/s. We did not check the likely cause, that the pacing yields when p99 is above its objective of 10 ms even without a move.

### Power losses

The same generators and `bench audit --host` then ran through seven losses. A control file that was written without a sync had 5 MB before the last one and none afterwards. The restart proofs were deleted at each start.
The generator overwrites every key within 27 s, which would hide a lost write. So a driver around `LoadGenerator` stopped the load at each loss of all nodes, and read every hot key before it resumed.

| Loss | When | Failed requests | All keys available after |
|---|---|---|---|
| The receiver | With 0.2 of 1.2 GB cloned | 0 | |
| All nodes | With 0.55 GB cloned | All | 41 s, with `confirm-disk --all` as [documented](../docs/operations.md) |
| All nodes | About 1 s after the rebuild | All | 12 s |
| The joiner's rack | During its imports | 659 | 5 s |
| All nodes | During its imports | All | 12 s |
| All nodes | About 1 s after the join | All | 15 s |
| All nodes | About 2 s after a leave | All | 10 s |

Neither checker found a violation, in 73.6 M requests and in 2.5 M calls with conditional writes. Majority reads can hide the loss of one copy, so the nodes were then killed and listed with `inspect`:
the three replicas of each group had the same versions of all 1,080,000 vehicle keys, and of the audit's values without an expiry. Outside the outages, 31 of the audit's calls ended `UNCERTAIN` early, all conditional writes on contended keys.

These losses drop only what the page cache holds. They tear no block, keep direct writes, and let any sync save all earlier renames, so they cannot show a missing sync of a directory.

### What it found

- The loss of the joiner's rack failed 0.2% of the requests, as the known issue says, but delayed all others by seconds. See [known-outages.md](known-outages.md#both-nodes-of-a-handoff).
- The progress of a move counted only streamed records, so a leave of 1.5 GB showed 0.2 GB. The dashboard had the same gap. Both now count files too.
- Not changed: `status` showed `MOVE_BLOCKED` for 2 s as the spare began, and `NODE_DOWN` advises `--replace` although a spare will act.

## The published run of 0.5.0

Each node had a virtual machine of 8 vCPUs and `--memory 8g`; with the joiners that is 496 cores. 32 generators sent
1.5 M writes and 3 M reads per second on 40 M keys. They flushed every 15 ms, which counts as latency, and each had its own hot keys. The network is a tunnel on the
same vCPUs, with a round trip of 1-3 ms. The 62 servers were those with the least steal time among 76, in a test of 12 s, and the worst 19 of them formed one rack.

**In one run of 1.54 billion requests, the checker found no violation, and no node refused a request.**

| Phase | Median, ms | p99, ms | p99.9, ms | Worst 10 s, p99 in ms | Failed requests |
|---|---|---|---|---|---|
| Steady, 100 s | 28 | 117 | 230 | 147 | 0 |
| One machine has no power, 30 s | 27 | 7,400 | Failed | 9,400 | 132,462, all sent to it within 2 s |
| It returns, 35 s | 26 | 11,100 | 18,600 | 12,700 | 0 |
| Five join and two leave, 144 s | 26 | 97 | 143 | 119 | 0 |

![Latency percentiles per second](images/fleet-load.png)

**A group runs at the speed of its second-fastest member.** The host of another member of the failed machine's group was withholding 3 of its 8 vCPUs. That group served
about 150,000 of its 237,000 requests/s at first, and the rest waited in the clients for up to 20 s. The backlog cleared 50 s after the loss, once the steal time had fallen.
On such hosts, this load needs about 720 cores to survive a failure without a backlog (extrapolated). In a run on 30 machines at the same load per node, where both
other members were healthier, p99 was 540 ms in the 10 s of the loss and 117-169 ms until the return.
