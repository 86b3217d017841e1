# Failure detection

## Problem

Hosts pause for 2 s, and some nodes have bad links. Neither may make a healthy node DOWN, and a crash must be DOWN
everywhere in 10 s.

## Options

Simulated at 1,000 nodes, three seeds (`bin/tessaline simulate scale PAUSES LOSS CRASH PLAIN_PHI_BASELINE
FLAT_DIGEST_BASELINE` on commit f1c79f93; the baselines were deleted after it). For five minutes, a random tenth of the nodes pauses for 2 s in every 3 s. The loss is 80% on 1%
of the nodes for a minute. A verdict is one node changing another from UP to DOWN. The baselines use phi 8 on a normal
distribution, with no pause allowance; Cassandra's exponential model is slower and more tolerant than they are.

| Design | Verdicts during pauses | Healthy nodes DOWN under loss | Crash detected |
|---|---|---|---|
| Plain phi on gossiped heartbeats, every node for itself | 194,600-196,100, and about 2,000 in 20 quiet seconds | 986-989 | 13.2-15.9 s |
| Plain phi at six direct observers | 45,400-46,200 | not comparable: verdicts are not shared | 1.9-2.2 s, at the observers only |
| Six observers, 3 s allowance, own pauses discounted, majority | 0 | 0 | 4.7-5.0 s |

## How the verdict rule came about

A fixed threshold does not work. Four of six observers cannot be met when two racks fail, and two of six would let two
bad links convict. The rule in `VerdictEvaluator` compares accusers with the observers that are not themselves suspected.
Three further cases needed rules of their own:

- **A heal** gives each side the other's accusations before their withdrawal. Accusers that were suspected or unknown in
  the last 4 s do not count. In 17 of 18 simulated heals at 1,000 nodes no verdict followed. In one, after a one-way cut,
  there were 6,009 verdicts, or six per node, and all nodes were UP again 2.3 s after the heal. That case was not diagnosed.
- **A lone survivor** has no second accuser. A node that hears nobody for 5 s regards all others as DOWN, and gossips
  nothing. The same keeps a deaf node from accusing.
- **Replayed heartbeats** could keep a dead node UP. A heartbeat carries the sender's uptime, and counts for at most twice
  the uptime since the previous one.

Damping delays only the return to UP, so a history of outages never slows detection.

Two defects appeared only on real machines, because the simulator gives each node its own host and unlimited CPU. They
are in bugs-membership.md.
