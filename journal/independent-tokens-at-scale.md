# 1,000 processes with independent tokens

## Question

The only run of 1,000 processes with 256 independent tokens each was of [0.1.0](measurements.md#1000-processes-of-010). Since then the default has become
[replica groups](replica-groups.md), and health polls, slot maps, handoff admission and healing were all built and tuned on groups.
Does the present code still hold at 256,000 tokens: idle cost, 2 s pauses, five joins with two leaves, and one token map within 30 s of a heal, under checked load?

One machine cannot answer it. A node then shares ranges with 523 peers, so its connections and the polls of a move only appear at the full size. 1,000 processes
need about 200 GB and 200 cores, and the simulator gives each node unlimited CPU time, which hides a stalled control loop.
The run uses 51 hosts of 4 cores, as the run with groups did, and one more for the load.

## Answer

With plain clients it holds, after a fix of the status poll, and costs little more than groups do. Moves take three times as long.
With a cluster client every node kept computing the slot map, which overloaded the hosts in both layouts. Groups now pass; with independent tokens the hosts still saturate during moves.
No load that finished had a violation.

## Method

Each host is a virtual machine of 4 vCPUs with about 20 nodes of `--memory 128m`, which use only the C1 compiler. The network is a user-space tunnel on the same vCPUs, with a round trip of
2 ms or more and an MTU of 60,000. The median host lost 9-12% of its time to steal, and the worst 46-55%. Every figure is from one run.
The runs of a51228fb used one set of machines, and all others a second. Together they took about 200 core-hours. The runs named 7af58be3 used that change on a slightly earlier base.

```sh
bin/tessaline bench scale --hosts ... --independent-tokens start:58 idle:30
bin/tessaline bench --host ... --routing plain --rate 1000 --duration 340 --concurrency 128 \
  --keys 20000 --cold-keys 80000 --cold-value-size 512 --value-size-sigma 0 &
bin/tessaline bench scale --hosts ... idle:15 join_5_leave_2:75 pauses:60 halves_partition:30 idle:55
```

The plain load uses the first node of each host. The steps for groups were shorter where they wait for moves. Healing had its default settings, and there was no spare. So it could not have acted
within these times: the evidence against healing is that no node was DOWN, which is its precondition.

## Plain clients

| | Independent, a51228fb | Independent, ecbf0bc5 | Groups, ecbf0bc5 |
|---|---|---|---|
| First start, until all are ready | 40 s | 54 s | 42 s |
| Idle traffic per node: mean; worst | 1.1; 5.1 KB/s | 1.1; 6.3 KB/s | 1.1; 6.3 KB/s |
| Idle CPU, of a core | 1.8; 4.1% | 2.0; 4.4% | 2.0; 4.4% |
| Idle resident memory | 161; 239 MB | 160; 241 MB | 146; 181 MB |
| Idle heap, with garbage | 31; 63 MB | 31; 60 MB | 22; 47 MB |
| Mean connections: idle; after the pauses | 122; 508 | 120; 518 | 16; 116 |
| Mean CPU and traffic under the load | 6.8%, 4.8 KB/s | 7.3%, 11.6 KB/s | 5.7%, 7.5 KB/s |
| Five joins and two leaves complete | 63 s | 60 s | 20 s |
| Meanwhile: nodes marked DOWN; failed requests | **5; 17** | 0; 0 | 0; 0 |
| Meanwhile: slowest state change known everywhere | 2.1 s | 3.7 s | 4.4 s |
| Bytes streamed over the estimated data moved | 1.00 | 0.96 | 0.74 |
| 60 s of pauses: nodes marked DOWN | **2** | 0 | 0 |
| Meanwhile: failed requests of about 60,000; bytes repaired | 821; 1,710 | 850; 1,710 | 313; 9,690 |
| Heal to one token map: median host; last host | 1.6; 4.7 s | 1.7; 16.6 s | 1.1; 9.8 s |
| Nodes marked DOWN again after the heal | 3 | 26 | 61 |
| Failed requests in the partition's step, of 49,000 | 14,867 | 15,164 | 15,158 |
| Failed attempts in the preload of 100,000 keys | 2,337 | 4,228 | 3,478 |
| Requests checked | 541,826 | 549,560 | 453,137 |

- **The last host.** In both runs of ecbf0bc5, only one host took over 5.2 s, and it had 43-70% steal and almost no idle time. For the 16.6 s, the logs confirm that all 1,006 processes had one digest at that time.
  The three joins and three leaves that began in that partition were complete 65 s after the heal.
- **Pauses.** A tenth of the hosts is stopped at any time, so some keys lack two replicas. The pauses with independent tokens also counted about 750 ownership events, with no change of the token map and no
  more than the bytes above. They are probably the compaction of intervals, which begins a minute after a move; their kinds were not recorded.
- **Moves are slower** because a joiner has about 750 intervals and [admits four at a time](moves-under-load.md), at about 0.3 s each even without data. 0.1.0 had no admission, and took 19 s.
  A limit in proportion to the number of intervals was not tried: with real data the transfers dominate.
- **The preload** starts at full speed on cold coordinators, each of which first opens 1,000 connections.

## The status poll stalled its reporter

Six nodes poll the health of all members. With independent tokens, one move unsettles most members, and one silent member puts ranges of 523 others at risk. The poll compared
each member's ranges with those of every unsettled one, in one task of the control loop, which also sends the heartbeats.

A loop around `Availability` showed 3-10 s before any run, so a51228fb had a first fix: intersections that cost what the smaller set does, and a search that stops at 32 peers.
**That was not enough, and the loop had hidden it.** It had 1, 100 or 500 silent members, and the worst case lies between: each member then has too many ranges at risk for a cheap intersection, and too few to find 32 peers early.
On the hosts, profiles of five reporters showed tasks of 1.5 to 6.1 s. Reporters were marked DOWN in the joins and in the pauses.

`Availability` now keeps each member's deviation from the token map, which is a few ranges, and finds everything else through the map. The table has the CPU time of a whole poll with C1, in three alternating runs on a busy machine; the first column is one run.

| Members of 1,000 | At first | First fix | Deviations |
|---|---|---|---|
| 100 silent | 1.1 s | 0.31-0.52 s | 0.26-0.30 s |
| 500 silent | 2.9 s | 0.77-0.92 s | 0.40-0.49 s |
| 30 silent, 870 in a move | | 5.5-6.8 s | 0.43-0.48 s |
| 1 silent, 700 in a move | 6.6 s | 1.1-2.1 s | 0.22-0.25 s |
| 500 silent, 300 in a move | 10.0 s | 1.6-2.0 s | 0.55-0.59 s |

A second run of a51228fb, with a profiler and with pauses during the joins, marked five healthy nodes DOWN, all of them reporters. Its 264,899 requests had no violation.

In the first run, three joiners were also still not ready 75 s after the heal. Two of them waited for a leaver that was UP but did not confirm them, and the third had not finished its moves. That leaver's host had 50% steal. Its log was not kept, and the next run did not repeat this.

## Cluster clients: the slot map

With `--routing slots` every node has a client, and so keeps a slot map. It computes the map again, up to four times a second, whenever any member's slot report changes. Among 1,000 busy nodes some report always does.

| Run, at 1,000 requests/s | Mean CPU per node | Result |
|---|---|---|
| Independent, ecbf0bc5 | 15-16%, which saturates the hosts | `SlotAssigner` took 87-89% of the control loop. The joins did not finish, and three nodes were marked DOWN during them and the pauses. The launchers fell up to 93 s behind, so the partition has no valid time. The load was stopped before its verdict. A further 30,000 requests had no violation, and 4,136 failed. |
| Groups, ecbf0bc5 | 13% without a fault | 32 nodes were not ready. The script stopped the cluster before the load had ended, so there is no verdict. |
| Independent, 7af58be3 | 9% before the moves, then 13-15% | Saturated again once the moves began, and they did not finish. The first stage took 68% of the control loop. In the pauses, 577 nodes were marked DOWN by some node, but by under four on average, so a few nodes had lost most of their peers. One launcher healed the partition 28 s late, and the last host knew the changes 19 s after that. 441,313 requests had no violation, and 26,159 failed. |
| Groups, 7af58be3 | 6.6% without a fault, 9.7% in the moves | Five joins and two leaves took 34 s, with no failed request. No node was DOWN then or in 30 s of pauses. The changes from the partition were known everywhere 5.0 s after the heal, and two that began about then after 12 s. 411,165 requests had no violation, and 17,272 failed, all but 71 in the preload and the partition. |

7af58be3 keeps the first stage of `SlotAssigner` while only shares change, and counts partners in an array. It gave the same maps as before for 1,260 random changes at 3 to 1,000 nodes. These are means of one run with C1:

| At 1,000 nodes | Before | A share changes | A move progresses | The token map changes |
|---|---|---|---|---|
| Independent tokens | 123 ms | 8 ms | 39 ms | 67 ms |
| Groups | 30 ms | 5 ms | 16 ms | 23 ms |

Four computations of 39 ms a second are 16% of a core. A node with its own machine can afford that, and one with a fifth of a core cannot.

## Left

- **Apply other members' progress to the slot map only every few seconds** in a large cluster, such as 4 ms per member. The 10 s for which a node keeps serving its former slots should cover the
  disagreement. Pacing the reports instead would not help, because a leave has about 170 receivers. It changes when nodes redirect, so it needs the redirect tests and another run, and came too late for this release.
- A status poll still takes up to 0.6 s of the control loop, and `init` about 1.5 s for the tokens of 1,000 founders. Both grow with the cluster.
- Restarts of a rack or of all nodes ran with independent tokens only as 24 local processes, with no violation. Gigabytes of data, proxies and TLS have not run at this size.
