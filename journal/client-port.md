# A client port without allocation, and its flow control

## Problem

In 0.4.0 a fifth of a request's CPU time went to the client port. Its limits were fixed numbers, which fit neither a slow link nor a
long round trip, and they let one client take what the others needed. All figures here are from shared hosts, and are single runs
unless a range is given.

## Cost per request

One data loop over a stub coordinator, driven by `redis-benchmark` with 32 connections of depth 64 and values of 512 bytes, on a
2.1 GHz Xeon. Three runs each, side by side. The stub is included.

| User time | 0.4.0 | Now |
|---|---|---|
| GET | 1.29-1.35 µs, 525 bytes allocated | 0.82-0.85 µs, 1 byte |
| SET | 1.54-1.57 µs, about 1,030 bytes | 0.98-1.15 µs, 1 byte |

The aim was 0.6 µs, and is missed. What remains is flat: the copy of the value has 8%, the test for a cluster client 7% (on plain
connections only), and nothing else in the port over 3%.

| Step | Effect |
|---|---|
| Pool the request, its arguments, its command and its operation (bf8e3b0) | No allocation, but still 13.2% of a node's profile. A command was about twelve objects, and with thousands in progress each was a cache miss. |
| One object for a command on one key; the parser's object is reused at once (b8786b7) | 10.6% |
| CRC16 and the search for a tag, four bytes per step | From 9% to 5% of the port's time |
| Netty's pooled allocator | The default one spent 1-2% of a node's time zeroing new chunks. Small nodes keep it. |
| Read ahead only while the parser stands still | Under CPU overload, a request had cost 1.24 times as much as at the peak, and now 1.00. The second run also had other changes, a longer warm-up and plain clients. It first broke the drain of a stopping node, which no longer saw the socket's input. |
| Native epoll (not kept) | 10.6-11.1 instead of 11.7-11.8 µs with one request per connection, and nothing in pipelines. That is about 3% of such a request, for a second transport with its own socket options. |
| BoringSSL (not kept) | 14-31% less time in the port under TLS. It would change which keys and ciphers are accepted. |

With one request per connection, the port itself is hardly cheaper than before: 11.7-11.8 against 12.2-12.7 µs, over half of it in the
kernel. The gains of whole nodes below therefore include the batched coordinator and storage.

| Three nodes, alternated | 0.4.0 | Now |
|---|---|---|
| 512 connections, 4 cores each; steal time in parentheses | 171,000/s (0%), 146,000 (14%), 121,000 (30%) | 269,000 (0%), 149,000 (28%), 252,000 (4%) |
| MGET of 100 keys, 4 cores | 0.81-1.05 M keys/s | 1.59-2.28 M |
| Values of 1 MiB, 4 cores, on a disk | 689-1,412/s | 908-1,066 |
| The same with 2 cores, in memory, side by side | 872/s | 941 |
| One request at a time, 4 cores | 1,448-2,074/s | 1,568-1,968 |
| One `redis-benchmark` GET at a time, 2 cores, four runs side by side | 12,500-13,200/s | 12,500-13,000 |
| TLS, 54 connections of depth 32, 2 cores | 298,000-318,000/s | 404,000-576,000 |
| TLS, 513 connections with one request each | 99,000-113,000/s, after the handshakes had caused `NOQUORUM` and so ended 3-6 of the 9 generators | 102,000-167,000, without errors |

## The window

`OperationBudget`, `AdmissionQueue` and `ConnectionShares` became one `OperationWindow` per loop, whose size follows latency.

| Option | Result |
|---|---|
| Steer by the minimum latency, as CoDel does | Rejected on paper: reads stay fast while the disk is the limit. |
| A fixed target | Rejected on paper: one that suits 50 ms round trips delays light clients everywhere else. |
| Double the window while latency is below the target | In `BottleneckModel`, operations took 2.5 s. The first ones of a long queue are fast, so the window doubled several times before any feedback. |
| Double only up to throughput times target, and grow slowly beyond (chosen) | Under 0.6 s in the same case. The slow growth is for keys without a quorum, which fill the window and add no throughput. |

Offered three times the closed-loop peak, three nodes of 2 cores. No request that was sent failed.

| Limit | Served, of the peak | p99 from 3 s after the clients' backlog ended, over steady |
|---|---|---|
| Links of 200 Mbit/s, plain; cluster clients | 98%; 99% | 0.7; 0.8 |
| 3,000 packets/s per link | 284%, since batches grow | 2.2; the later steady phase was as slow |
| Log writes of 10 MB/s | 112% | 1.0 |
| CPU, cluster clients, with read-ahead; plain clients, without | 90%; 123% | not comparable (cold); 1.7 |

The generator's own 200,000 outstanding requests took 3-5 s to drain on slow links and disks. The node sheds none of them, because it
cannot tell them from a bulk load.

With a proxy that delays the peer connections by 50 ms per round trip, three nodes of 2g served 300,000 requests/s in three phases of
three, at a median of 190 ms against 127 ms at a low rate. The window was then at its maximum, a sixteenth of the heap. An earlier run,
in which a finished read still held 4 KiB of the budget, reached 268,000/s. One weakness remains: in the model, a round trip that jumps
from 1 to 100 ms throttles a busy loop for about 3 s, because the window must shrink to its minimum to tell distance from queueing.

## Memory

Thresholds at a half and three quarters of the budget treated the client that had filled it like all others. Now each connection must
leave free a multiple of what it holds. Reserving a reply in advance does not suffice for a new connection, whose sizes are unknown: all
of 128 MGETs would start and then need ten times as much. So a read that cannot grow releases everything and starts again. The first
version of that failed other clients, because the coordinator refused a key's whole batch with its first request.

Three nodes of 512m on a busy host. The light client sends one SET at a time.

| Heavy clients | 0.4.0 | Now |
|---|---|---|
| One reads its replies at 2 MB/s | A SET of 40 KB takes 5.2 s | 8 ms |
| 32, and 128, send MGETs of 200 values of 20 KB | 2/s and 0/s, with 1,028 refusals | 94/s and 131/s, none; the SET takes at most 184 ms |
| 300 pipeline GETs of one value of 200 KB | 4,300-7,400/s with 787-1,908 refusals (four runs, alternated in pairs) | 7,600-9,200/s, none. An earlier pair, minutes apart, had 4,000/s against 14,500. |
| 5,000 TLS connections at once to 2 cores, RSA | 31 connected after 40 s; the SET stalls for 24 s | 2,449; at most 0.7 s |

Handshakes take about 10 ms each in a cold JVM, so such a burst still needs about a minute.

## The limits of 0.5.0

| Resource | How it is shared |
|---|---|
| Keys in progress at the replicas | Each data loop admits as many bytes as keep their latency within three times that of an idle cluster plus 50 ms or the time for 1,024 keys if that is less, and within a tenth of the request timeout above it. Connections that want more get equal shares. |
| Client buffers | A command starts once its expected reply fits. The more a connection holds, the more it must leave free, so a slow reader or a deep pipeline delays only itself. Large commands wait in arrival order, and small ones pass them. |

A data loop does client work for at most 2 ms before it serves its peers again. Waiting TLS handshakes are taken newest first. A limit of N open files is divided like this:

| Use | Part of a limit of N | At 1,024 | Beyond it |
|---|---|---|---|
| Clients | 55% of (N - 256) | 422 | `ERR max number of clients reached` |
| HTTP connections | N / 32, at most 128 | 32 | the oldest is closed |
| Peer connections before their handshake | N / 16, at most 4,096 | 64 | the oldest is closed |
