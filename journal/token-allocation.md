# Token allocation

These independent tokens remain in clusters that have not been converted to [replica groups](replica-groups.md).

## Problem

With 256 hashed tokens per node, the fullest of 333 nodes in a rack owns up to 1.24 times the mean. The target is
1.10 after 50 concurrent joins and 20 leaves at 1,000 nodes. Joiners cannot coordinate, and a node's tokens should gossip
in a few bytes. So each token is one of 16 hashed candidates (4 bits), and the question is the cost function that picks it.

## Method

One rack of 333 nodes joins in turn. Then, three times over, 7 nodes leave and 17 join at once, all choosing from the
same map. There are 14 seeds: in four the joiners see the leavers as LEAVING, and in six the leavers are the oldest
nodes. The table has the worst seed's fullest node over the mean. Locality is the share of a hash slot that its best
replica holds, estimated from that rack; it bounds what slot hints give to cluster clients. The harness was a throwaway
loop around `TokenAllocator`; `TokenAllocatorTest` keeps its hardest case.

| Cost function | In turn | Round 1 | Round 2 | Round 3 | Locality, 399 nodes | 999 nodes |
|---|---|---|---|---|---|---|
| None (candidate 0) | 1.239 | 1.258 | 1.233 | 1.218 | 0.84 | 0.57 |
| Squared error of node totals (994e1ea) | 1.031 | **1.862** | 1.510 | 1.257 | 0.79 | 0.52 |
| Plus squared length of every segment (bc8db15) | 1.036 | 1.094 | 1.084 | 1.098 | 0.64 | 0.31 |
| Penalty only above 2.5 mean lengths | 1.030 | 1.106 | 1.127 | 1.116 | 0.84 | 0.48 |
| ... above 2.2 | 1.026 | 1.080 | 1.110 | 1.096 | 0.80 | 0.43 |
| ... above 2.0 | 1.026 | 1.085 | 1.089 | 1.103 | 0.77 | 0.40 |
| **... above 1.8 (chosen)** | 1.033 | 1.065 | 1.085 | 1.097 | 0.74 | 0.38 |
| ... above 1.6 | 1.043 | 1.087 | 1.080 | 1.101 | 0.71 | 0.35 |

## What went wrong

**Balancing the totals looked finished and was worse than nothing.** It passed a first churn test with 1.08. More
seeds showed single nodes at 1.5. A cut through a long segment moves a lot at once, so that cost function always avoids
it. Long segments survive on the oldest nodes, and each passes whole to one successor when its owner leaves.

**Evening out all segments broke something else.** Even segments put a boundary in more hash slots. `SlotMapTest` fell
from 0.74 to 0.62 at 399 nodes, which is the production size.

## Choice

The largest threshold that kept every seed within 1.10. The constants were chosen on these same seeds and the margin in
round 3 is thin, so other seeds can exceed 1.10 by a little after repeated mass churn. The price is locality at 999
nodes: 0.33 in `SlotMapTest`, against 0.44 with the first cost function. The donor's fullness has a weight of only 0.06,
because concurrent joiners all see the same full node.

## Fewer peers per node

With 256 tokens, a node of 400 shares ranges with nearly every node of the other racks. So almost no two messages share a
frame, and almost any two failures in different racks take the quorum of some range (a *fatal pair*). The options were a
lower `--tokens`, and two locality-aware choices among the existing 16 candidates of 256 tokens, which would leave every
member's tokens as they are:

- **8 arcs:** the nodes of a rack are assigned in turn to eighths of the ring, and take the candidates nearest to theirs.
- **Fewest peers:** each token is the candidate that adds the fewest new peers at the time of the join.

```sh
bin/tessaline simulate scale TOKENS_256 TOKENS_64 TOKENS_16 TOKENS_4 TOKENS_IN_8_ARCS TOKENS_WITH_FEWEST_PEERS \
  --nodes 96,400,1000
```

Commit f1c79f93 has the last two strategies, which were deleted after it.

**The table is simulated.**
Nodes join in turn into a real `TokenMap`. Figures are means of three seeds, and the fullest node is that of the worst seed.
*Sources* is a node's data over the largest part that it shares with one peer, which bounds the parallelism of a rebuild.
*Successors* is the same for the nodes that receive its ranges when it leaves. A write is 6 messages with any tokens (a
query to one peer, a store to two, and their replies). The last columns model how many frames carry them, at 11,250
requests/s per node on one data loop with Poisson arrivals, if a frame collects messages for 250 µs (the pacer's turn) or 1 ms.

| Nodes | Choice | Peers | Fatal pairs | Fullest / mean | Sources | Successors | Frames per write, 250 µs | 1 ms |
|---|---|---|---|---|---|---|---|---|
| 96 | **256 tokens (kept)** | 64 | 67% | 1.03 | 35 | 16.4 | 5.5 | 4.4 |
| 96 | 64 tokens | 63 | 66% | 1.07 | 23 | 10.5 | 5.4 | 4.2 |
| 96 | 16 tokens | 41 | 44% | 1.27 | 13 | 5.6 | 5.0 | 3.3 |
| 96 | 4 tokens | 15 | 15% | 1.75 | 6 | 2.3 | 3.9 | 1.8 |
| 96 | 8 arcs | 26 | 27% | 1.17 | 8 | 3.4 | 4.2 | 2.2 |
| 96 | Fewest peers | 64 | 67% | 1.26 | 22 | 13.0 | 5.4 | 4.1 |
| 400 | **256 tokens (kept)** | 261 | 65% | 1.03 | 79 | 34.8 | 5.9 | 5.4 |
| 400 | 64 tokens | 165 | 41% | 1.09 | 40 | 17.1 | 5.7 | 5.0 |
| 400 | 16 tokens | 57 | 14% | 1.30 | 17 | 7.2 | 5.3 | 3.8 |
| 400 | 4 tokens | 16 | 4% | 1.78 | 6 | 2.4 | 3.9 | 1.8 |
| 400 | 8 arcs | 99 | 25% | 1.22 | 25 | 11.2 | 5.4 | 4.2 |
| 400 | Fewest peers | 240 | 60% | 1.20 | 52 | 25.9 | 5.8 | 5.3 |
| 1,000 | **256 tokens (kept)** | 523 | 52% | 1.03 | 114 | 48.3 | 5.9 | 5.7 |
| 1,000 | 64 tokens | 213 | 21% | 1.11 | 50 | 21.1 | 5.8 | 5.2 |
| 1,000 | 16 tokens | 61 | 6% | 1.38 | 19 | 7.7 | 5.3 | 3.9 |
| 1,000 | 4 tokens | 16 | 2% | 1.88 | 6 | 2.4 | 4.0 | 1.9 |
| 1,000 | 8 arcs | 203 | 20% | 1.26 | 45 | 19.0 | 5.7 | 5.0 |
| 1,000 | Fewest peers | 439 | 44% | 1.27 | 74 | 33.4 | 5.9 | 5.5 |

The default stays, for these reasons, at 400 nodes:

- **Batches hardly grow at this rate.** A node sends about 9 messages per 250 µs, so frames merge only with about that few peers.
  16 tokens save 10% of the frames and put 30% more data on the fullest node, and data size sets the machine count.
- **Fewer fatal pairs are a real gain, but each is larger.** The expected share of keys that two random failures make
  unavailable is the same with any tokens. `--tokens 64` trades a third of the fatal pairs for 6% more disk and half the
  rebuild parallelism, and needs no new code.
- **Neither locality-aware choice beats a plain lower count by enough to build it.** The guess was that the greedy one
  would, but later joiners split its ranges and bring the peers back. Arcs land between 64 and 16 tokens in every column.
  Both spend the 16 candidates on locality and none on balance. Exact replica groups need a new token function, and were
  not evaluated.

The model understates the gain on saturated machines, whose turns are longer. On 96 real ones with an expensive network,
16 tokens [served a third more](measurements.md#6-24-and-96-machines), in one run each. So a lower `--tokens` suits a
cluster that is limited by packets and not by disk space.

## The token map

A rack's tokens are one sorted array with a table indexed by the top bits. A change of state shares the array, and a
join or leave merges into a copy. Timings are in docs/scaling.md. The first design met both targets, so no other was built.
