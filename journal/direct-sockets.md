# Direct socket calls

## Problem

With 2,004 unpipelined connections, 0.6.0 spent 31 µs per request, and a C server without storage 10. Netty and NIO took 4.2 µs of that, and the client port 5.9.
Both profiles were spread over first accesses to each connection's objects: the pipeline, its contexts, the outbound buffer, the buffer pool, and NIO's locks.
A cache miss costs 170-230 ns on these hosts.

## Options

Three nodes ran on a shared EPYC host whose speed drifts by 20-40%. So a temporary flag switched between the variants every 0.4 s within one closed-loop run,
and the figures are the median ratios of 10-16 such rounds. Differences under 5% are noise. The first four rows are prototypes on 0.6.0, with two CPUs per node; the others had one.

| Change | CPU per pipelined request | Per unpipelined request | Decision |
|---|---|---|---|
| Netty's epoll transport | 1.01 | 0.98 | Dropped |
| Netty's io_uring transport, with multishot receives | 1.13 | 0.98, at a 13% lower rate | Dropped: the kernel's TCP code is the cost, not the system calls. |
| `recv` and `send` through the foreign function API | 1.05 | 0.80 with 2,004 connections, 0.87 with 504 | Built |
| Also prefetching the objects of ready connections | | 2-3 points less | Dropped: it needs a method in each of 14 classes. |
| As built, for clients | 1.02 | 0.88 with 384 connections; the rate rose by 14% | Kept |
| The same for the data lane of peers | 0.95; the rate rose by 5% | 1.00 | Kept |

We expected the peers' sockets to gain most under a light load, which sends a small frame per turn. Seven alternating runs showed nothing there (96.9 against 97.2 µs).
The gain with pipelines probably comes from one copy less per frame.

## What is built

`DirectSocketChannel` is an ordinary NIO channel with two shortcuts. Accepting, closing, the end of input, output that has to wait, and TLS stay with Netty.

- **Input** goes into one buffer per loop. A connection copies only what it has not parsed when its slice ends. A peer's partial frame goes to the usual decoder, and so does all input until that frame is complete.
- **Output** goes from the heap array in which it was encoded, if the channel has queued nothing. What the kernel does not accept is queued as before.
- **The prototype lost resets.** It left every failed `recv` to Netty, but the kernel reports a reset only once, so Netty's read then saw an orderly end of input.
  The connection would have gone on running the commands of a client that had gone. The call now captures `errno`.
- The descriptor comes from `sun.nio.ch`, which the jar already exported for `TCP_INFO`. Without that export, the channel uses Netty alone.

## What is left

On a loop that serves 128 unpipelined connections, the kernel now takes 61% of the time: 44% in `send` to clients, 7% in `recv`, and 10% in peers' sockets, `epoll` and wake-ups.
On loopback, a `send` includes the receiver's TCP input. No Java method has more than 1.1%.

With `perf`, on a node of one core, the sends were flat as well: 60% of their time was the loopback's receive path, and waking the client about a tenth. So neither a busy-polling client nor batched system calls would change much.
A thread that sends from the commit thread's half-idle core could add up to a fifth (estimated). It needs its own rules for order, partial writes and closing, and was not built.

## Against the roofline

The target is 500,000 unpipelined requests/s on 12 vCPUs, so 24 µs per request with every CPU fully busy. These runs had 1,152 connections in a closed loop, and took turns on one host.

| Server | Thousand requests/s | CPU µs per request |
|---|---|---|
| A C server with nine threads, which only calls `epoll_wait`, `recv` and `send` | 845, 755, 859 | 10.6, 11.8, 10.4 |
| Tessaline with nine loops | 302, 293, 284 | 32.1, 32.9, 33.8 |

The C server had a busy-polling C client, which spares it the wake-ups of clients. That client did not accept Tessaline's values of other sizes, so we discarded its runs against Tessaline; one of its connections was also closed, which we did not examine.

A pipelined request took 8.4-10.3 µs at that host's peak. With the C server's cost, that is a bound of 19-21 µs, or **79-86% of all 12 vCPUs at the target.** So the target needs a server at that bound,
with no cache miss per connection, no client to wake, and batches between peers as large as under pipelining. Tessaline is at 1.6-1.7 times the bound.

`perf` on a node of one core agrees: the kernel took 57% in the loop and the commit thread, `send` 36% and `recv` 6%, and the loop's Java code 28%. [A fourth loop](light-load.md#not-built-fewer-active-loops) did not help.
The unbuilt thread for sends would give at most 360,000/s there (estimated). The target needs more cores, or a network stack outside the kernel.
