# Token allocation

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

## The token map

A rack's tokens are one sorted array with a table indexed by the top bits. A change of state shares the array, and a
join or leave merges into a copy. Timings are in docs/scaling.md. The first design met both targets, so no other was built.
