# Cluster time

## Problem

In 0.3.0 the coordinator's wall clock set versions and decided expiry. One node that was a year ahead deleted every 30-day key that
it read, and each key that it wrote ignored its reports for a year. At two hours behind, `SET EX 3600` was born expired. A sender
could do the same for 24 hours. The simulator missed all of it: it skewed clocks, but treated an expiry as a delete at any time.

## The rule

These options were decided by counterexample. Only the last was built.

| Option | Outcome |
|---|---|
| Stop a node whose clock is off | The damage precedes the detection, and a wrong clock plus a dead rack is an outage. |
| Each replica judges expiry | With two replies that differ, nobody can say which is right. It does nothing for versions. |
| Wall clocks in heartbeats, then the median | A one-way message has no upper bound on its age, so two late heartbeats look like two slow racks. A node's subjects need not cover all racks, and 0.3.0 rejects a longer heartbeat. |
| Round trips, and the median of intervals (chosen) | A delay widens an interval, and a silent rack is an unbounded one. The estimate is clamped into the median, so it never moves away from the true time. It costs two requests per node and second, at 3 nodes as at 30. |

One node per rack is too few for a large step. With one wrong clock in each of two racks of 333, some node of 1,000 would draw both
within minutes. So a step over 100 ms needs five nodes per rack.

## Two racks that disagree

The nodes' earlier cluster times break the tie. "The later time wins" looked right, because monotonic clocks only stop. But one
racing clock would then expire every key. So a time that its own wall clock confirms wins, and otherwise the time is an interval.

Refusing everything then would lose two-of-three availability after a power loss, which is when clocks are most often wrong. So
requests run if both ends of the interval give one answer. A plain `SET` does not: its timestamp orders it against a later
first report. It first took the earlier end, so a report from before it could replace it. The later end would freeze the key. A version
that is marked as uncertain fails too, because a replica that lacks it accepts the report and repair spreads that. It is now refused
unless the interval is within 2.4 s, which a two-second pause needs. That costs little, since after a power loss two racks wait for
`confirm-disk` anyway. A persisted lower bound would settle the case of a clock that
resets to 1970. We left it out: it needs a periodic sync, and is wrong after clocks have been corrected backwards.

That refusal exposed another case in 1 of 5,500 seeds: with clocks that differ within several racks, the time stayed an interval although
every node was up. No third rack can end that wait, so the median of all sampled nodes now decides.

Relative expiries and the event-time limit moved from the RESP layer into the coordinator. There a request can wait for the time
without losing its position among those of its key, and the simulator runs the same code.

## Paused machines

A suspend shows as a jump of the wall clock against the monotonic one, which each reading of the time checks. The first version
reacted only to forward jumps and still offered its old time to peers. A wall clock that was corrected during the suspend would
have hidden it, and a restarting peer could have adopted the old time.

If both clocks stop, the node cannot know until its next round. Putting the time in every frame would close that, but lets one node
push all others forward. The first design gave time-dependent stores a deadline that the other replicas checked. Reads then saw
a late expiry, writes got `UNCERTAIN`, and a current report was refused as too far ahead. Worse, the paused node's own replica accepted
a report with an outdated expiry, and the earliest expiry wins over every repetition.

Now the reply to a query carries the replica's time, which can only trigger a round and so pushes nobody. Only a report with a relative
expiry, which has no query, keeps the deadline. It goes to the local rack after another has accepted it, so it waits for the slower of
two remote syncs. A query before it would cost two more messages. Neither cost was measured.

That deadline was first 2 s, to allow for the store's transit. A pause of 1 to 2 s then shortened an expiry by more than the tolerance, which seed 23529 of a
development commit showed. It is now the tolerance itself, as for a query, and a store that arrives later costs one more round.

### A restart during the pause

With one rack down and another paused for 31 s, a node of the third restarted and adopted the paused rack's time. A deleted key returned,
and `EX 25` lasted 5-8 s. The samples are the same as when the restarted rack's clock is ahead, which must not stop writes.

| Option | Outcome |
|---|---|
| A kept time never overrules a later wall clock | Safe, but a dead rack and one clock that is ahead then refuse every SET after a restart or a jump. |
| Trust a rack in which several machines agree | One hypervisor can pause them all. |
| The restarted node corroborates the kept time (chosen) | It persists cluster time minus each of its clocks, about once per boot. The monotonic offset survives a restart of the process, and the wall offset a reboot with a clock that was wrong before. |

A remembered time never sets the time, so an outdated one costs only availability. Random schedules had avoided the case, and now stop the wall
clock of the faulty rack in every profile.

### Two racks that stop equally long

A rack that was suspended for as long as the other was paused still corroborated the old time, through its monotonic offset. The remembered time
now follows the boot clock, which runs during a suspend, so that case is only bounded too.

What remains is a pause that stops every clock of both running racks. If neither wall clock is corrected, no node has any evidence. If one is,
each node reads exactly what it would read after that clock had jumped ahead: the same boot, monotonic and wall times, and the same messages. So one rule must
serve both histories. Bounding the time would refuse every `SET` whenever one rack is down and another's clock is ahead, which `wrong-clocks` forbids.
The kernel's NTP status does not separate them either: a rack that follows a wrong server is synchronized.

## Reports

A replica now answers a new report with the version that superseded it, at the cost of one header lookup. Counting in the storage
engine would be free, but counts three times and cannot tell a client from repair. That answer also made a reset of frozen keys
possible. Versions only rise, so later reports share the timestamp of a restored one and are ordered by their write ids. Doing that
automatically would let a duplicate revive a deleted vehicle, because the true time of its `DEL` is lost.

An export can hold event times that the new limit refuses. Exempting `RESTOREREPORT` would copy frozen keys into the new cluster,
so `import` lowers them and says so.

## Checks

`TimeChecker` compares expiry, report order and the limit with true time in about half of all seeds. Its first 10,000 seeds had no
wrong answer. Three failed because the recovery check did not expect a key to expire and be purged during a recovery. In two, its
hundreds of keys made a comparison cost 9 s of a 5 KB/s throttle, and repeated comparisons between two healthy nodes slowed a move
past its deadline. [streaming.md](streaming.md#sharing-the-rate) has the cause.

## The rules of 0.7.0

### Cluster time

Versions, expiry, `TTL`, `TIME` and the limit on event times use **cluster time**, not a node's wall clock. The wall clocks of one
rack may be wrong by any amount, from before a start or by a jump, without causing a wrong answer. If another rack is down too, some requests can be refused. Linearizability depends on no clock.

Cluster time advances with a node's monotonic clock. Once a second, the node reads the clock of a random node in each other
rack, and moves its time only as far as needed to reach the median of the three racks. For its first estimate, and any step over 100 ms,
it asks up to five nodes per rack. A rack counts toward such a step only if most of those that are UP answer. Nodes agree within about one round trip.

### Other clock faults

- If clocks differ within several racks and all racks answer, the running nodes keep their time if they agree on it. Otherwise the median of all wall clocks decides.
- If the clocks of two or three racks are stepped together, cluster time follows within about a second, and the log says so. After a step back, recent writes can be far in the future.
- After a node starts, resumes from a suspend or sees its wall clock jump, commands that need the time wait for a second rack. That normally takes one round trip. Without a second rack they get `NOQUORUM`.
- After a virtual machine's pause that stopped its wall clock too, commands on keys wait a few round trips for the correct time. `TIME` is behind for up to a second.
- If a node's wall clock and monotonic clock jump ahead together, commands on keys wait for the correct time in the same way, and so does `TIME`.
- A pause or a jump of all clocks by under 1 s is corrected within a second. While a rack is down, it lasts until that rack returns.

While one rack is down or cut off:

- If another rack's clocks are wrong, cluster time stays correct. A node that restarts takes it from a running one, if that agrees with its own last time.
  If no reachable node has kept the time, as after a power loss of all, it stays correct if the clocks were already wrong by as much before or were reset to before the machines' previous start, and is otherwise only bounded.
- The time is also only bounded after a pause that stopped the wall clocks of a second rack, even if the remaining rack restarted or was suspended meanwhile. The same holds if the wall clocks and monotonic clocks of a second rack jump ahead together, or if a whole rack reboots with clocks that are newly wrong but not reset,
  because the nodes cannot tell these cases apart.
- If one pause stops every clock of both other racks, no node can observe it. Cluster time is behind by that pause until both racks' wall clocks are corrected, or the third rack returns.
