# Changing addresses, and what ready means

## Problem

Using 0.3.0 where restarts change addresses showed four faults:

- A rolling restart with DNS names gave NOQUORUM for 16-23 s at a node that never restarted. A node catches up over
  connections that it opens, so it was ready while its peers still held its old record: 30 s in the JVM and 10 s in ours.
- A failed lookup replaced the last good address, and only the first record of a name was used.
- `/ready` meant "votes on all its target ranges". A leave thus made the rest of the rack unready, and a node without peers
  stayed ready.
- A restarted node stayed out of slot maps for 10 s, longer than it took to become ready, so redis-py's node list shrank.

## Finding a peer

Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Shorter caches alone | The name server's cache remains, and an outage still loses the address |
| Gossip an IP address beside the name | A new member format, and a node behind address translation does not know its address |
| Trust the source of a datagram | Behind a gateway that is not the peer, and a replay could divert traffic |
| Last good records, plus the source of a process's first datagram once it accepts a connection | Chosen |

That made peers faster than DNS, which is a hazard of its own: clients have only DNS, and a rolling restart could replace all
three addresses within one cache lifetime. So a node also waits until its own name leads to it, for at most 40 s, since
not every gateway lets a node reach its own mapped port.

## One endpoint for two questions

A second endpoint would have left either existing balancers or existing scripts with the wrong one. A script only asks a
process that it has just started, so the strict conditions apply until a process is first ready, and the balancer's after.

| Test for "can serve" | Verdict |
|---|---|
| A real read, as etcd does | It opens data connections in an idle cluster, and counts as the client activity that throttles streaming |
| Two racks are UP | Wrong when two racks return with empty disks |
| Two racks have an UP process that said it votes | Chosen. The answer holds for a process's life, so a stable cluster sends nothing. |

Every peer pings a new process by datagram, but only eight by TCP: all would be a million connections when 1,000 nodes start.
Peers of release 0.3.0 do not answer, so their silence counts as a yes until the feature level rises.

## Stopping under redis-py

redis-py 4.3 cannot reload its map once its first node refuses connections, and never recovers if that address is gone. It
has to reload while the node still runs, so a stopping node redirects its cluster clients for up to 4 s.

The first version reused the ordinary limit of eight redirected slots per connection. Both test clients got eight MOVED and
then failed: we had assumed a reload at every fifth, and 4.3 reloads at every tenth. That version could also serve a write
after it had redirected an earlier one on the same key. A connection now gets MOVED for everything after its first.

Writes are redirected only on connections that have never pipelined. A client that sends fewer than ten commands to the
node in that time, or too few different keys to be recognized, still meets the closed port.

## A whole cluster of 1,000 starts

The first version had every starting node ask every peer to reach it, 50 peers each 250 ms, whether or not they answered. With
1,000 real processes on 51 machines of 4 cores that is a million exchanges of four datagrams. The slowest hosts saturated, so their
nodes were asked again by everyone. `init` failed after 90 s, nodes were marked DOWN, and none of the 20 sampled nodes was ready
when it was asked, 19 of them after 3 minutes. No simulated test had shown it, because the simulator has unlimited CPU.

Only a peer that is older than the process can remember another address. So the check now ends after 16 confirmations if three
quarters of them come from processes that started together with this one, and a round grows from 4 requests only as older peers
answer. On the same hosts `init` then finished in 31 s (one run each). The two changes were not measured separately.

## A leaver waits for idle cluster clients

A node that had left exited after one second without a command that it could redirect. That missed a client with few slots there, and the
pipelines of Jedis, which are never redirected and reload their map only on a timer. Their next request found the port closed.

| Option | Result |
|---|---|
| Every stop waits longer | Rejected: it adds up to 6 s per node to a rolling restart. |
| A leaver always waits | Rejected: it delays leaves that have no cluster client, as in most tests. |
| A leaver waits for the connections that are recognized as a cluster client's | Rejected: recognition takes 14-22 keys, which a client with few slots may not have sent. |
| A leaver waits while any connection is recognized, or has sent only keys of one recent map | Chosen. It ends after 7.5 s, which outlasts the recommended reload period of 5 s. |

The data loops are polled once a second during that wait, so the request path is unchanged. `MaintenanceIT` runs a Jedis pipeline through a leave. Without
the wait it failed one of three runs, since the outcome depends on the phase of the timer; with it, none of three. `RedirectTest` fails without it regardless of that phase.

A client without a timer that sends the leaver nothing for 7.5 s still meets the closed port, as does an idle client of a node that gets SIGTERM.
