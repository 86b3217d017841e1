# A proxy that coordinates

## Problem

The ring has no failover, but its clients wait for one. When one of six nodes died silently at 150,000 requests/s, a tuned
cluster client lost about 62,000 requests and waited 2.5 s. The same load through the surviving nodes lost none. So the
coordinator was right, and the machine that it ran on was the single point of failure.

## Coordinate or forward

A forwarding proxy sends each command to the slot's node, and hedges to another one. It can hedge only `GET` and
`SETNEWER`: two nodes give a hedged `SET` two versions, and the late one can undo a later write. Choosing one version needs
the query round, which is the coordinator. The argument for forwarding was cost, since a node batches the requests of all
its clients. A prototype had measured 10.8 packets per request for 1,000 coordinators, against 3.5 for a cluster client.

That client batched too, which a fleet of forwarding proxies would not. So we compared like with like: 100 proxies in one
JVM against 100 sets of connections to the slots' nodes, without the hedge. Both sent two `GET`s per `SETNEWER` of 512
bytes, 4,000 per second in all, to three nodes on three shared CPUs. Three alternating runs of 8 s:

| Design | Node CPU per request | Packets per request |
|---|---|---|
| Coordinate | 223, 203, 197 µs | 5.8 |
| Forward | 334, 283, 283 µs | 5.9 |

Coordination costs the nodes less here, because the proxy does the coordinator's work. It also covers `SET`, so it stays.
**This does not settle high rates,** at which nodes batch the forwarded requests and proxies still do not. The attempt with
1,000 proxies at 6,000 requests/s saturated the generator's one CPU, and measured only that.

1,000 idle proxies cost the three nodes 0.43 to 0.51 cores and 23,000 packets/s, for three clock readings and one poll each.

## Proposals

The design had proxies forward every proposal, because thousands of them would otherwise preempt each other. But a forwarded
write cannot be hedged. Now any coordinator proposes by itself while a key is quiet, and forwards only under contention.
A proxy needs no special case for that.

## The view

| Option | Verdict |
|---|---|
| Join gossip | Needs the datagram key, and 5,000 more participants |
| Poll a random node every 2 s | The prototype. It connects to every node, and learns of an announced stop too late for forwarding. |
| Long-poll one node, with digests | Chosen. A quiet reply has about 50 bytes. |

We forgot that a node is never DOWN in its own view. So the proxies that followed a stopping node kept forwarding to it, and 4 of
9 graceful stops failed a few conditional writes. The reply now includes announced stops.

## Time

A proxy follows the cluster time of one node per rack, not their wall clocks, so it needs none of the rules for wrong
racks. It shares `PolledClock`, and with it the checks against pauses, with the nodes.

The design let the time expire 6 s after the last successful round. We kept the estimate through failed rounds instead,
as nodes do, so that slow control loops fail no write. One of 600 simulated seeds then found the gap: the monotonic clock jumped by four
minutes, the next round failed, and the proxy accepted an event time beyond the limit. Now a failed round extends the estimate only
if the previous round was recent. By reading, a node has the same gap while its clock polls fail and its stores succeed; that is not fixed.

## The credential

The hello has a role, which selects the secret. The dispatcher then has an allowlist, so a new message type is closed to proxies by default.

The design gave proxies certificates of a second authority. Instead, a proxy has none, and proves its secret again inside
the TLS session. The first proof precedes TLS, so alone it would let a host that relays the handshake open the session itself.

The first limit on a proxy's timestamps was the limit on event times, or slightly above the replica's own record. The
simulator failed a scan under it: a read must write back a record in the future that only one replica has, and the others cannot
tell that from an invented one. A proxy can overwrite every key anyway, and `RESETEVENTTIME` repairs a future version.
What cannot be repaired is a version that no write can exceed. So the limit is 100 years ahead of the clock, and advances with it.

## A thousand proxies

`ProxyFleetIT` runs the proxies in one JVM, on four CPUs together with the three nodes. These are single runs.

| Step | Slowest request of the start | Failed |
|---|---|---|
| Connections open at the first request | 1.3 s | 0 |
| A proxy connects before it serves | 0.7 and 1.0 s | 0 |
| The same with TLS, handshakes beside the nodes' loops | 2.7 s | 318 |
| The same, and beside the proxies' loops | 2.4 s | 87 |

With a fixed timeout of 3 s for those connections, requests failed too, so a proxy now waits for those to two racks.
The remaining failures with TLS all fell in the start, which saturated the four CPUs for 17 s. A success after 2.4 s, beyond the
deadline, shows that the loop which 500 proxies share had stalled. So we attribute them to the test, but have not shown that on
separate machines. The restart and the reconnects that followed failed no request. The test keeps 200 proxies for TLS.

Replicas bound outstanding stores by not reading. A refusal would make writes `UNCERTAIN`, whereas a connection that is not read also holds
back the queries of new writes. That is tested at the transport only, not with a storage queue that overflows.

## Memory

| Load | Peak resident with a heap of 160 MiB | With 120 MiB | Alive after a full collection |
|---|---|---|---|
| 76,000 requests/s | 132 MiB | | |
| 5,000 clients | 167 MiB | | |
| 32 clients with values of 8 MB | 275 MiB | 244 MiB | 38 MiB |
| 9,000 clients with `MGET`s, values of 4 MB, and a paused node | | 246 MiB | 86 MiB |
| Values of 8 MiB with TLS | 290 MiB | 261 MiB | |

A lower limit would risk the process for a few MiB. With 200 clients that each keep two values of 500 KB in flight, some
commands waited over 10 s for the 32 MiB of buffers.
