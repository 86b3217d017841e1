# Threads, transport and start-up

## Threads

The protocol needs descriptor changes ordered with the stores of their range, and the speed goal needs several cores per
node. Three designs were weighed on paper; only the last was built, so there are no figures for the first two.

| Design | Ordering | Why not |
|---|---|---|
| One protocol thread, I/O threads around it | Trivial | At 450,000 requests/s on three nodes it handles about 600,000 events/s, and each request changes threads at least four times. It cannot use a large machine. |
| One shard of the ring per thread | Trivial per shard | A client connection carries keys of all shards, so most requests change threads twice. Ownership state would be split as well. |
| Shared storage, any data loop serves any key | Publish, barrier, re-read | Chosen |

The argument for the chosen one: merging a version is idempotent, so a store may be regarded as applied at any moment at
which its value is durable. The replica picks the moment of its second read of the range state. If that read saw the
old state, the value was visible before the new one was published, and so before any snapshot taken under the new one.
The barrier covers the remaining case, a write that was admitted under the old state and lands after a range is erased
or a tombstone is purged.

## Transport

All lanes are unreliable by contract, including the TCP ones. The protocols must survive loss anyway, and this makes
every send queue trivially bounded. A connection may queue only as much as is still free in its loop's budget, with a
small reserve, so frozen peers cannot starve healthy ones.

The opener of a connection proves the secret first. With the opposite order, anybody who can reach the port obtains an
HMAC against which to test guesses offline. It costs one more round trip per connection.

## Start-up

The stale-disk check asks every member instead of only those that share a range or observe the node. That is a superset,
needs no token map on a blank disk, and costs one datagram per member per start.

Two traps found while writing it:

- A process that stamps its own check with its old generation teaches peers its *current* log position, which can be
  ahead of the position at opening. It would then find itself stale. Messages carry generation 0 until the verdict.
- The verdict must be durable together with the new generation. Otherwise a crash between the two leaves a stale
  directory whose generation is ahead of everything that peers remember.

## Bugs found by tests

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| Simulator | A leaver stayed LEAVING and DOWN for ever | It persisted LEFT, all nodes lost power before a peer did, and at its next start it exited silently | It starts once more if no peer knows of the departure; peers confirm only what is on their disk |
| Demo restarted on other ports | Members never met again | Only blank nodes used seeds | Gossip and the start-up check also contact seeds |
