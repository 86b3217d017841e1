# A simulated year, and 3,000 nodes

## Problem

The target is 1,200 machines that run for a year without a person, and the guarantees of membership at 3,000. Neither fits on real machines.
`FIVE_YEARS` had an operator, 30 nodes and no healing, and the partition of 3,000 nodes had never finished.

One virtual second of 1,200 complete nodes takes 0.25-0.5 s of one busy core. A year would take months, and its healing delays alone about two hours.

## How idle time is compressed

| Option | Verdict |
|---|---|
| Shorter timers, as in the random schedules | Rejected. The day of the daily limit is a constant, and the defaults would stay untested. |
| A model of the policy without messages | Rejected. It would test the model. |
| Step all clocks, and let every overdue timer fire | Rejected. Every call in flight would time out, and all nodes would tick in one phase. |
| Step all clocks, and delay the near events with them | Chosen, as `Scheduler.skipTime`. Events within 15 s keep their remaining delay, and later ones never run early. |

To the product, a skip is a pause of all machines whose clocks keep running. It has no code for the simulation. The daily limit and the removal delay read those clocks, so they take effect.

A skip cannot shorten a healing delay, because a witness discards its evidence after 10 s without a probe. The middle of a delay is therefore **sampled**: 4 s are skipped, and 1.1 s run, in which every due timer fires once.
`--full-delays` turns that off. At 210 nodes, the longest healings of five such weeks took 321 s, 3,614 s and 86,707 s, and those of a sampled year 321 s, 3,613 s and 86,707 s.

| Time | Treatment |
|---|---|
| The 10 s after a death or a reboot; from 2 s before the end of a delay until the cluster has settled; growth | Every message, with checked requests |
| The rest of a healing delay | Sampled, without requests |
| 20 s at 23 hours after a death, when new spares arrive and no removal may happen, and the removal checks after 24 hours | Every message |
| All other time | Skipped |

So the year does not cover faults or traffic in idle time, clock drift, leaks that grow with the number of rounds, or the time to move real data: a node holds about 60 records.
The simulator has no connections either, which hid the one defect below. The server's health probes do not run.

## The incidents

After `init`, nobody sends a command. A provisioner starts blank machines: two spares per rack, new ones within a day of their use, and 1% more nodes each month.

| Week | Incident | Required |
|---|---|---|
| Most | One node dies. Another loses power for two minutes. | A spare takes exactly the dead node's ranges, 300-330 s after the death. |
| 2 and 28 | Four nodes die at once. | Three are replaced like that, and the fourth when the first exclusion is a day old. |
| 3 | A node and both spares of its rack die. | The rack absorbs the ranges after an hour, and the next growth fills the vacancy. |
| Every third month | The month's nodes join while one is dead. | The same 330 s |

No other node may receive a range. Each dead machine must be removed after 24 hours and not before, and the safety checkers run throughout.
Two failures never hit one group, since that [needs a person](healing.md#what-still-needs-a-person). With weekly deaths and 400 groups, a second death within a rebuild of 20 minutes happens about once in 6,000 years. That assumes independent failures.

## Results of the year

`simulate scale YEAR --nodes 1200 --trials 1` took about 77 minutes on a busy machine, with a heap of 4 GB. Of its 364 days, 8,822 s were simulated. It ran once, on commit 7aa0ed86 with this scenario, the hash table and the cached initiators
added, so without the other fixes below. A year at 210 nodes passed too.

| Measure | First week | After 52 weeks |
|---|---|---|
| Nodes with tokens | 1,200 | 1,344 |
| Dead members that are still listed | 0 | 0 |
| Removal records | 0 | 60, of 55 bytes each |
| Member table | 48,378 bytes | 57,600 bytes |
| Metadata on the fullest disk | 164,637 bytes | 183,439 bytes |
| Ownership intervals of a node, at most | 80 | 80 |
| Highest generation | 1 | 2 |
| Vacancies | 0 | 0 |
| Fullest node over the mean | 1.001 | 1.012 |
| Peers of a node, at most | 2 | 2 |
| Traffic of an idle node | 1,293 B/s | 1,306 B/s |

Only the removal records grow with the history. They never expire, and would take 33 KB after ten years. These figures are of the two ends of the year: while week 3's vacancy lasts, its group has more peers.

The 60 deaths, two of them spares, caused 58 exclusions. A spare had the ranges after 322 s at most, the rack without spares after 3,613 s, and the fourth death of a day after 86,706 s, during which its group had two copies.
The last removal came 25.0 hours after its death, since a remover takes one member per check. No other node received a range, none of 26,490 checked requests failed, and all 24,000 cold records ended on their three replicas.

## 3,000 nodes

Each ran once, on builds between 7aa0ed86 and af149cb3. A partition lasts 30 s, with two joins and a leave on each side. The scenarios with moves now also aim requests at the moving ranges, which 2,000 random keys would seldom hit.

| Scenario | Nodes and tokens | Result |
|---|---|---|
| `QUIET` | Membership, independent | 592 B/s per node, as at 1,000 |
| `FULL_IDLE` | Complete, groups | 1,296 B/s, as at 1,200 |
| `PAUSES` | Membership, independent | No DOWN verdict; 644 B/s |
| `FULL_PAUSES` | Complete, groups and independent | No verdict, ownership event, exclusion or streamed byte |
| `JOIN_5_LEAVE_2` | Membership, independent | Equal pending ranges everywhere after 0.91 s |
| `FULL_JOIN_5_LEAVE_2` | Complete, groups | Settled in 5.4 s; 0 of 2,544 requests failed; streamed 1.011 times what moved |
| The same with `--independent-tokens` | Complete, independent | 13.0 s; 0 of 5,907; 1.003 |
| `HALVES_PARTITION` | Membership, independent | One token map 1.25 s after the heal, and all UP after 5.7 s |
| `RACK_PARTITION` | The same | 1.34 s and 5.8 s |
| `ONE_WAY_PARTITION` | The same | 3.88 s and 5.8 s |
| `FULL_HALVES_PARTITION` | Complete, groups | One token map after 7.8 s, settled after 8.0 s, no exclusion, no lost write |

Complete nodes agree later, probably because their waiting moves finish after the heal and change the map again. After the one-way partition, nodes reached 16,739 further DOWN verdicts, or 5.6 each, against 3 and 1 in all after the
other two. All had ended within 5.8 s, and we did not look for their cause. Complete nodes with independent tokens have not run a partition.

A partition takes 20-30 minutes of one core. Membership alone needs a heap of 9.5 GB, complete nodes in groups 14 GB, and those with independent tokens 16 GB.

`VacancyPlanner.planMoves` takes 21-69, 24-34 and 38-45 ms of CPU for 20, 100 and 333 vacancies in a rack of 1,000, in three calls each. It took 0.3, 1.8 and 4.0 s.

## What the runs found

- **A large cluster with TLS would never have removed a replaced node.** This comes from reading the code beside the run, not from a measurement. A removal needs the answers of all members within 2 s, but 1,000 TLS handshakes
  [take 2.7 s](proxy.md), and their connections close after two idle minutes, long before the next check. The poll is now repeated while it gains answers. `StandbyRemovalTest` models the closed connections.
- **Each node in a dead node's rack scanned all members several times twice a second,** for the whole delay. That was 35% of the run's CPU time, and is gone from the profile now that the initiators are computed once per view.
- **`isUp` was a binary search,** and every listener of the view calls it for every member. It had 26-30% of the samples. The hash table has 13% of a smaller total. The simulated nodes also began to share equal members then, and the two gains were not separated.
- **Not changed:** in a partition of halves, `VerdictEvaluator.computeDownIds` evaluates all 1,500 suspects at each publication of the view, which is 40-60% of that scenario's time. A node also rewrites its table of peer progress whole.

Two wrong guesses blamed the product:

- At 3,000 nodes, the pauses streamed 277,950 bytes, and the joins 31% more than they moved, which is the same amount. The scenario had put its records on the disks while a first repair was between finding its copy empty and
  streaming. Both figures were gone once it waited 5 s before that.
- A fourth dead node was not removed. The first version of the scenario skipped a day before anyone had detected that death, so its removal delay began a day late.
