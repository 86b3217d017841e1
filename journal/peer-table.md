# One table of evidence on peers

## Problem

A review counted eight mechanisms that test whether a peer answers. Each kept its own state, with its own idea of when that state
expires. Healing needed a new fact, "unreachable without a gap for five minutes", which would have been a ninth.

## Decision

`PeerTable` has one row per peer process, and the row ends with the process. The probes keep their messages, because they test
different things: datagrams or TCP, the control lane or a disk. Envoy's checks likewise set flags on one host object.

| Writer | Evidence | Readers |
|---|---|---|
| The failure detector | Since when the peer is DOWN | The countdown of healing |
| `PeerStatusExchange` | TCP replies, timeouts, round trips, and whether the peer votes | Readiness, status, `remove`, `--replace`, the consent of a witness |
| `SlotReporter` | Missed load polls | The slot map |
| `ReachabilityCheck` | The peer has reached this process | Readiness |

Missing or expired evidence means unknown. A peer counts as unreachable only while it is DOWN, this node is not isolated, and a TCP
probe has timed out within the last 10 s. So a pause of the observer restarts the outage, and so does one reply.

`RemovalProbe`, `PeerStatus`, and two maps in the readiness package are gone. A restart of a peer now also clears its missed polls.

## What stayed outside

- **`ReplicaProbe`.** `check-stop` needs evidence that is newer than its request, and observed by other nodes. A table of this node's past observations is neither.
- **`DisconnectedPeers` and `PeerProbe`.** Data loops write and read them by address, also in a proxy, and they only hint. In the table they would need locks.
- **`RelativeLatency` and `SlowNodeFinder`.** One compares a node with its replicas every second to steer slots; the other names a cause for a person, cluster-wide.

## Wrong guesses

- The review expected 300 lines to go. The change added about 130, since the outage with its expiry is new.
- The status rounds were started by the health monitor, which the simulator does not run. The first test of the table found no outage at all.
  The probes of watched members now start with the protocols.
