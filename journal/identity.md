# One identity per node, one cluster per node

## Problem

Three operator mistakes gave lasting damage in 0.3.0.

- A blank `x` joined rack a and another joined rack b during a partition. The id was a hash of the cluster, the name and
  the number of departed members of that name, so both got one id. Gossip picked one record, but `TokenMap.withMembers`
  updated only the new record's rack, so nodes that had seen the other kept `x` in two racks.
- A blank node joined the cluster of whichever seed answered first.
- Each `init` made its own genesis record and accepted it before asking anyone.

## Two members with one name

| Option | Result |
|---|---|
| Only make the token map follow the record | Tried as the mutation `owner-in-other-rack`. The maps agree, but rack a's descriptors still name `x`, and the surviving `x` of rack b answers for them as an owner. No takeover starts. |
| A random id for each joiner | Not built. A joiner that loses its disk before its seed has heard of it would leave a dead member for an operator to remove. |
| Remove the loser | Not built. A removal drops a replica, so two conflicts in two racks could lose data. |
| **The id includes the rack, and the loser leaves** | Chosen. The two are ordinary members until the loser has handed off its ranges. No format changes, since ids are opaque. |

Two blank nodes of one name and one rack still share an id, whatever their tokens. That is a replacement, which must
work anyway: the survivor raises its generation, and takes over what the other held from both other racks.

The loser leaves only while the winner is UP, or a dead winner would drive out a working node. A loser that runs 0.3.0
does not leave until it is upgraded; meanwhile both are full members.

Clusters that 0.3.0 has already left with one id in two racks need three more rules. An owner whose record is in another
rack counts as departed, which starts the takeover. A reply is a vote only if its entry for that rack names its sender. And a
restart checks `--rack` against the record that peers hold: before, the loser's directory could start as the winner.

Records with equal generation and version are ordered by a 32-bit hash, and a collision would hide the conflict for good.
A wider hash would change the digest format and only lower the odds. Instead a peer compares the process id in the stamp of each
gossip message with its record of the sender, and sends that record if they differ within one generation.

## Choosing a cluster

A silent seed and a seed of the intended cluster that is down look the same, so without a name no rule can both
never join a foreign cluster and survive dead seeds. Waiting for all seeds blocks on the weekly dead machine. Waiting for a majority
blocks on a DNS name with many stale records. The node therefore refuses while answers disagree, waits 3 s for silent seeds, which
outlasts a two-second pause, and waits 30 s if a single answer has no second piece of evidence.

The name is stored per node and compared in `Hello`, and is not part of the genesis record. An existing cluster can then take a name by
a rolling restart, with no agreement protocol, and 0.3.0 ignores the extra metadata key after a downgrade. A named `Hello` has
a trailing field that 0.3.0 rejects, at any feature level. That is intended: a blank 0.3.0 node has no name, so it must not join. Its
probes get replies without the field.

## Concurrent init

The initiator reserves every founder, then makes the genesis record durable, and only then offers it. A lease would free the
founders of a crashed initiator by time, but that initiator may have committed. So a founder passes to a higher attempt only once
the earlier initiator, or a blank process with its name, has answered that attempt.

The first version required that the earlier initiator had *granted* the higher attempt. Seeds 41 and 50 of the fixed batch then
never finished: two initiators can each be reserved for an ended attempt of the other. An answer is enough, because seeing a higher
attempt ends the initiator's own.

That version passed 30,000 random creations, but a directed test made two clusters. A process answers one attempt and crashes, and its
successor starts a lower attempt, which the old answer seems to have ended. An answer from another process with the initiator's name now
counts only if the asking attempt began after the other was known.

The genesis record was only in memory, so after a restart of the initiator the other founders started as replacements, and no
range had two witnesses. Founders now store it. If founders of two racks restart between their reservation and their copy of the
record, the new and empty cluster still has to be wiped, as `init` says.
