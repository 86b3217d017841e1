# Replica groups

## Problem

With independent tokens, a node of 399 shares ranges with 261 others. Almost no two messages share a frame, 65% of all pairs of
failures take some range's quorum, and 26% of keys are not on the best replica of their hash slot.
[token-allocation.md](token-allocation.md#fewer-peers-per-node) shows that no choice among hashed tokens repairs that.
So nodes of different racks now hold the same tokens.

## The layout

Set n takes 1/(n + 1) of the slots from the fullest earlier sets, in arcs that are cut from the start of a donor's arc. That keeps the
donor next clockwise, which matters when all three racks add a set at once and no target knows the owners.

- **The cluster id is not an input.** It would gain nothing, and without it the balance that a test checks is every cluster's.
- **256 tokens do not make 256 ranges.** A node of 399 has only 123 slots. The tokens form one run per arc, and the ring stores only
  each run's last. So `--tokens` above 80 changes nothing, and the map of 1,000 nodes has under a third of its former entries.

The number of arcs trades balance after a vacancy against the peers of that vacancy's group. The table has the fullest node over the
mean in one rack: the worst of all sizes up to 350, and then the mean and worst of 40 draws. It came from a throwaway loop around `TokenMap`.

| Arcs | Arc that is cut | No vacancy | 1 of 8 vacant | 7 of 150 | 7 of 350 |
|---|---|---|---|---|---|
| 8 | Longest | 1.085 | 1.19, 1.39 | 1.39, 1.66 | 1.33, 1.59 |
| 16 | Longest | 1.041 | 1.18, 1.30 | 1.23, 1.41 | 1.19, 1.28 |
| 32 | Longest | 1.026 | 1.10, 1.23 | 1.14, 1.20 | 1.12, 1.17 |
| 64 | Longest | 1.020 | 1.10, 1.21 | 1.10, 1.14 | 1.08, 1.11 |
| 256 | Longest | 1.020 | 1.09, 1.23 | 1.07, 1.10 | 1.09, 1.13 |
| 64 | Evens out successors | 1.020 | 1.04, 1.07 | 1.07, 1.11 | 1.08, 1.11 |
| 128, from 24 donors | The same, favouring long arcs | 1.036 | 1.03, 1.06 | 1.08, 1.12 | 1.10, 1.13 |
| 128, from 64 donors | The same | 1.020 | 1.03, 1.06 | 1.05, 1.07 | 1.07, 1.09 |
| **80, from 64 donors (chosen)** | The same | 1.020 | 1.03, 1.06 | 1.06, 1.09 | 1.07, 1.09 |

The first guess was that more arcs alone would do. In small racks they do not, because recent sets line up beside each other.

**Two goals conflict.** Only 8 arcs keep every node of an incomplete group within 16 peers, and they leave nodes at 1.4 times their share.
Data size sets the machine count, whereas a node with many peers is no worse off than every node of 0.3.0. So the choice is the fewest arcs
that stayed within 1.10. The constants were tuned on these draws. In the scenario's 20 other draws, 999 nodes exceeded 1.10 in three, with 1.106 at most.
A rack of four with one vacancy stays at up to 1.13 in every variant.

Giving a vacancy's arcs to the emptiest nodes might meet both goals. It was not built: it replaces the clockwise walk, and one change of
membership would move the data of unrelated vacancies.

## Claims

Both claimants of a set stay in the ring, ordered by precedence, so requests still find a loser that has data. A loser has no target ranges,
so it would have finished its join at once and then won as the incumbent; it now stays JOINING until it holds all its sets. All losers
compute one assignment, so ten joiners need one further claim each and not ten rounds. That fits within `handoffDelay`.

## Vacancies and replacement

Operators renew hardware by adding nodes and then retiring old ones. The joiners take new high sets, so every leave made a vacancy, and a
spare for a dead node stayed without a group. The table is **computed** with a throwaway loop around `TokenMap`: a rack of 133 gains 33 nodes, which moves 0.20 of its
data, and then its 33 oldest leave one by one. The last row follows from the design, and `ReplacementTest` checks that no other node receives a record.

| Policy | Fullest node, at worst | Moved by the leaves | Left for `rebalance` | In all |
|---|---|---|---|---|
| Vacancies wait (0.4.0) | 1.243 | 0.20 | 0.39 | 0.79 |
| `VacancyPlanner`, if only this rack grew | 1.012 | 0.44 | 0 | 0.64 |
| `VacancyPlanner`, if all racks grew | 1.100 | 0.41 | 0.16 | 0.77 |
| `--replace` | unchanged | 0.25 | 0 | 0.25 |

Refusing an unbalancing leave was rejected on paper: it would break scripts that shrink small racks. Filling every vacancy would double the
streaming of each weekly death, whose vacancy a joiner soon fills. So one vacancy among complete groups still waits, even in a rack of four, where it gives 1.14.

`--replace` needs no new member state. The joiner gossips the predecessor's sets, loses them by precedence, and keeps its claim until the predecessor is
LEAVING or removed. The other order, departing first, would let another joiner or a node without a group take the sets.

A cancelled leave used to return to JOINING, where it tied with an empty joiner and won or lost by id. NORMAL settles that, but not the tie with a NORMAL node
that is filling the vacancy, so members also prefer the returning node for 10 s.

## Conversion

Converting one node at a time was rejected on paper. A converted node has 80 range ends against 256, so the last unconverted nodes would swell
to three times their share, and much data would move twice. Instead a rack converts within one gossip delay, because each node follows the
first. There is no job state to lose. The price is that the only bound on extra space is a node's whole new share, which the dry run states.

A converting node stays NORMAL. As a JOINING node it would leave the cluster if an operator ran `cancel`.

## The number of peers

For more peers, a node holds several smaller sets, which the racks group as the rows, columns and diagonals of a square.
**This table is computed**, for 399 nodes, with the columns of [token-allocation.md](token-allocation.md#fewer-peers-per-node):

```sh
bin/tessaline simulate scale GROUPS GROUPS_WITH_8_PEERS GROUPS_WITH_32_PEERS TOKENS_256 --nodes 399,999 --trials 1
```

Commit f1c79f93 has the groups of 8 and 32 peers, which were deleted after it.

| Peers | Fatal pairs | Fullest / mean, 399 and 999 nodes | Frames per write, 1 ms | Sources of a rebuild | Successors |
|---|---|---|---|---|---|
| **2 (chosen)** | 0.5% | 1.007, 1.016 | 0.32 | 2 | 39 |
| 8 | 2.0% | 1.007, 1.057 | 1.26 | 7.9 | 29 |
| 31 | 7.8% | 1.039, 1.118 | 3.42 | 30 | 27 |
| 261 (independent tokens) | 65% | 1.028, 1.026 | 5.45 | 80 | 35 |

These figures are **measured** with `bench fleet --nodes 24 --cores-per-node 1 --memory 2g --keys 1000000 --threads 7 --concurrency 8192 --warm-up 50 --duration 8`, on otherwise idle 32-vCPU
AMD EPYC virtual machines. 24 nodes allow 16 peers at most. Commit 874ef9e selects the variants with `-Dtessaline.peers`.

| Nodes | Build | Peers | CPU µs per request, by run | Requests/s, thousands |
|---|---|---|---|---|
| 24 | 0.3.0 | 16 | 53.7, 44.1, 36.7 | 389, 495, 584 |
| 24 | c8e1dec | **2** | 38.8, 30.1, 29.0 | 478, 665, 688 |
| 24 | 874ef9e | 8 | 35.6 | 594 |
| 24 | 874ef9e | 16 | 43.2 | 473 |
| 24 | 874ef9e, independent tokens | 16 | 37.5 | 579 |
| 3, with an eighth of the keys and concurrency | c8e1dec | 2 | 12.7, 15.2, 13.4 | 187, 161, 179 |

The first two rows alternated on one machine, whose host withheld CPU time in their first runs, and the others on a second. The two rows with 16
peers show the noise of a single run. No run had a violation, and only the first of 0.3.0 refused requests.

**24 nodes still cost 2.2 times as much per request as three, against a goal of 1.3.** The rest has no profile. The generator's own cost also
rose, from 6-7 to 9-11 µs, so filling all 32 virtual CPUs may explain a part. Latency after a death and rebuild times were not measured for any variant.

Two peers batch best, and a square needs several joiners per rack before it is complete. The cost is the removal of a dead node: two
sources feed what 80 did, so it should take about as long as a replacement, which one receiver has always limited.

## Targets and results of 0.5.0

Computed from the token map, except the last row, which is simulated with complete nodes. The scenarios of `simulate scale` are `GROUPS`,
`TOKENS_256`, `GROUPS_JOIN_50_LEAVE_20` (20 trials), `GROUPS_FIVE_YEARS` and `FULL_JOIN_10_IN_ONE_RACK`.

| Measure | Target | Groups | Independent tokens |
|---|---|---|---|
| Peers per node, at 399 and 999 nodes | 16 | 2, 2 | 261, 523 |
| Pairs of failures that take some range's quorum, at 399 | 5% | 0.5% | 65% |
| Keys that the best replica of their slot holds, at 399 | 95% | 100% | 74% |
| Fullest node over its fair share, at 399 and 999 | 1.05 | 1.007, 1.016 | 1.028, 1.026 |
| The same after 50 joins and then 20 leaves | 1.10 | 1.057-1.086, 1.065-1.097 | |
| Nodes that share over 5% of their data beyond 16 peers, after five years from 400 | 0 | **1** of 580, and 2.7% in the worst week | |
| Bytes streamed over data moved, 10 joiners in one rack at once | 1.2 | 1.00 | |

## The cost of a plan

`VacancyPlanner` runs on the control loop at each change of the token map. It rebuilt a tree of the rack's tokens after each move, which took 0.4, 1.7-2.2 and 3.3-3.7 s for 20, 100 and 333 vacancies in a rack of 1,000.
`TokenSetRing` sorts the tokens of all sets once, and measures a selection in one pass: 20-33, 29-63 and 57-70 ms, in three calls each on a busy machine. It adds the shares in the same order, so nodes of both releases compute the same plan, as they did for those inputs.
The first use of the layout in a process takes another second at that size.
