# The feature level

## Problem

Release 0.3.0 negotiated a wire version per connection, but nothing read it. A new field could not be added without breaking a
rolling upgrade, so features were packed into spare bits of `Version` and into a sentinel of `Store`.

## Options

| Option | Why not, or why |
|---|---|
| Encode per connection, by the negotiated version | Gossip and repair forward what they have received, so a record written for a new peer reaches an old one. Datagrams have no negotiation. |
| Put the supported level into the gossiped `Member` | 0.3.0 rejects trailing bytes, and hashes the record's bytes for its digests. The field would itself need a feature level. |
| An operator's `finalize` command, as in Kafka | The fixes behind the level would stay off by default. |
| **Poll the members with a new message type** | Chosen. 0.3.0 drops unknown types, so its silence means "level 1". |

These were compared on paper; only the last was built.

## Details

- One poll of 1 s must hear from every member. Remembering earlier answers would raise the level after a node had been downgraded
  again, which is the usual way to abandon an upgrade. `FeatureLevelTest` showed the remaining race by accident: a downgrade within
  the second of the deciding poll. The old process is then refused by its peers, which is a partition and loses nothing.
- A blocked node asks only one silent member and one random peer, and repeats the full poll when that member answers or departs. It
  picks that member at random, so a rolling upgrade of n nodes costs each node about ln n full polls (calculated).
- Nodes raise their level at different times, so every node reads both formats always. Only writing is gated.
- A blank process takes the level from the node that gives it the roster, and persists it with its identity. A first design kept the
  level only in the `FORMAT` file. A blank node that crashed between those two writes, and then joined an older cluster, would have
  carried the higher level into it.
- `FORMAT` changes just before the level is persisted, not at the first start as in 0.2.0. So a node can be downgraded until the
  last one is upgraded. `UpgradeIT` does that with the real 0.3.0.
- The simulator's old release is the present code at level 1 with the newer message types dropped. It cannot find a changed encoding
  that is not gated; `UpgradeIT` looks for rejected messages in the real nodes' logs instead.

## Three served levels

Level 6 follows 0.7.0, and level 4 is still served, so a cluster can mix three releases.

- A poll used to raise the level to the node's own highest one, because no member could support one in between. It now takes the lowest of all answers, and goes on polling.
- The first test of two raises in one process failed: each raise started the tracker of level 5 again, which registers a handler. Every upgrade from 0.7.0 would have met that.
- Each level has its own message type for reserving a founder, so a new cluster begins at the level that all founders answer.
- Dropping level 4 would have avoided the first change, but rewritten every test of the upgrade from 0.6.0.
- The simulator's random upgrades still start at level 4. Only `FeatureLevelTest` and `UpgradeIT` start from level 5.
