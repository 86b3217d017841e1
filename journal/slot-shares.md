# Slots that follow fitness

## Problem

The slot map of 0.4.0 followed the token map's targets and gave every UP node an equal share. On 60 machines, five joins caused 3.4 M refusals, nearly
all at joiners that held no data yet, and a node without a group kept refusing afterwards. An isolated node named only itself in its map.

## Design

| Question | Chosen | Rejected, without a trial unless figures are given |
|---|---|---|
| What a node gossips | The target slots that it still lacks, which is nothing in a settled cluster | All held slots: those of weight 16 exceed a datagram. |
| Who is slow | A node that is slower than its co-owners, which it asks once per second under load | A fixed limit, which overload would exceed everywhere. Gossiped latencies, which would keep gossip active. |
| Assignment | Usual slots first, then unfit nodes release a part | The former greedy pass, in which one change can move most slots |
| Order of the slots | A fixed pseudo-random order of 16-slot chunks | Multiples of the golden ratio. CRC16 is linear, so numbered keys of a plain client formed a run on one node and got `MOVED`. `RedirectPolicyTest` caught it. |
| One fit node of three | It gets at most 2/3 of the slots | All of them: its clients could never be told from plain ones again. |

A map takes 7-11 ms at 3 to 999 nodes on a busy host, and is updated only on nodes with clients. With 256 independent tokens, the hint is a replica for
99%, 96% and 81% of the keys at 30, 99 and 399 nodes.

Beside a vacancy, the two remaining members of the group get 1.5 times the usual slots. We did not measure what that costs, or try to move the excess.

## What the first version got wrong

A run on 30 virtual machines at 2.25 M requests/s, several of them with half of their CPU stolen, had 233,000 failures during joins and leaves.

| Observation | Cause | Change |
|---|---|---|
| All three members of a group fell to share 0, and the slowest served a third again for 45 s. | Nodes compared themselves with the mean of the token map's targets, and a leaver got no slots. | Compare with the slowest fit co-owner. The best replica keeps its share, a second slow one keeps 3/8, and a leaver serves. |
| A node kept its load for 8 s after it slowed down. | Three samples of 1 s, then four steps | Confirm after 0.5 s, and go to 0 at once if ten times slower. |
| Commands took 400-700 ms on a node whose loops were 3-4 ms late. | Commands wait before their round starts. | Time them from their arrival. |
| In a local run, an isolated node caused 8,818 redirect loops. | Its peers had not heard of its share, and sent clients back. | No redirect to a peer that missed a poll: none in the next run. |
| Among 1,000 processes, the only two coordinators lost their shares. | Idle peers have no delay. | A tolerance of 41 ms against peers that coordinate nothing |

## Measurements

Single runs of `bench scenario --routing slots` on development builds, with three nodes of 4 cores at 150,000 requests/s on a shared host. That is far below 70% of
their capacity. Steady p99 was 6.3-6.5 ms, but 129 ms in the run marked *, whose nodes had only just started. No run had a violation.

| Fault | p99 per 5 s, from 10 s after it began, in ms | Failures after 10 s |
|---|---|---|
| A quarter of the CPU | 6.1-8.5 | 0 |
| Cut off from its peers | 2.6-4.9; 8.3-72* | 0 |
| Slow disk | 7.0-12* | 0 |
| A link of 20 Mbit/s | Timeouts until the link recovered | 53,193; 31,203 with the faster reaction |

The slow link's node had no share after a few seconds. We believe that the failures are commands which clients had already queued for it, and which no redirect
can recall.

## The rules of 0.5.0

| Node | Its slots |
|---|---|
| DOWN or stopping | None. A node also omits, for up to 10 s, a peer whose connection has just broken or that refuses one. |
| Restarted | None until it has caught up. Under load it then takes its share in seven steps, one per second, and is ready after the last. |
| Joining or leaving | Those that it holds. A new [group](../docs/scaling.md#replica-groups) takes a slot once two of its members hold it. |
| Over twice as slow as both other replicas of its ranges for 2 s | Fewer step by step until it keeps up, or none at once if it is ten times as slow. With only one fit peer it keeps 3/8. It tries for more after 8, 32 and then every 128 s. |
| Cut off from its peers, or timing out on a congested link | None after 3 s, also in its own map. It is not ready, and redirects all cluster clients. |
| Without a group, or holding a part of a vacancy's ranges, among more than about 12 nodes | None of those ranges. Their other two replicas coordinate them. |
