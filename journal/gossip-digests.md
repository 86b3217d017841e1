# Gossip digests

## Problem

Classic scuttlebutt sends one digest entry per member in every round, and heartbeats make every entry differ. The
targets at 1,000 nodes are 1 KB/s per node, independent of size, and a change known everywhere in 3 s.

## Options

All figures are simulated: the range of three seeds, with 80 bytes of envelope per message
(`bin/tessaline simulate scale --nodes 100,300,1000 QUIET STATE_CHANGE FLAT_DIGEST_BASELINE` on commit f1c79f93; the baseline was deleted after it).

| Design | Bytes/s per node at 100 | 300 | 1,000 | One change everywhere at 1,000 |
|---|---|---|---|---|
| Flat digest, heartbeats in the state (`BaselineNode`) | 1,640 | 4,590 | 14,900 | 5.4-6.6 s |
| Root hash, bucket hashes, digests; separate heartbeats | 588 | 588 | 588 | 1.0-1.1 s |

The flat digest is about 10 KB at 1,000 nodes, so it also needs TCP. Faster rounds would multiply its traffic, whereas
the hashed design can afford ten rounds a second because it runs them only while there is news.

## Decisions within the chosen design

- **Datagrams only.** A stream for large deltas was planned and proved unnecessary. Each datagram of an exchange is
  useful alone, and a reply is capped at eight. The new generations of a restarted rack of 333 reach all nodes in 1.0 s
  (simulated), and gossip opens no connection.
- **Two versions per entry.** The member (about 170 bytes) and the liveness report are versioned apart, so a verdict
  travels without tokens. A delta is never split, which removes the rule about truncation order.
- **Peers are drawn from all members, DOWN or not.** Healing then needs no mechanism of its own: one token map follows
  0.6-1.0 s after a heal (simulated, 18 runs).
- **Half the rate under sustained news.** On real virtual machines, a node that was active all the time spent 5.8% of a core
  in its control loop, mostly per datagram. After ten active rounds the interval now doubles. That halves those rounds
  and costs time: the end of 50 joins and 20 leaves spreads in 1.25 s instead of 0.62 s (simulated). The CPU saving was
  not measured separately.

## A wrong guess

Bytes were expected to limit a heal, when all 1,000 entries change at once. CPU time did: recounting all accusations for
each batch of deltas took 65% of the simulation. Counting incrementally and publishing at most ten views a second cut
the run from 180 s to 91 s (one run each, on a shared machine).
