# Speed of the request path

## Problem

In the baseline, a profile of the `fleet` workload was mostly RocksDB, which [storage-engine.md](storage-engine.md)
deals with. This entry covers the rest: the client port, the coordinator, the transport and the JVM. Running a request to
completion on one event loop and flushing once per turn were in the design from the start, so they have no figure of
their own.

## Code changes

To see past RocksDB, these runs replaced storage with an in-memory map. **They are not durable, and serve only to
attribute CPU time.** Three nodes of one core, 10,000 keys, 1,024 requests in flight, 8 s after 28 s of warm-up, every
answer checked. Other work on the machine moved the figures by up to 50%. The generator did not change and slowed down
with the servers, so the last column divides by its CPU time. Each row includes those above it.

| Change | Runs | Server µs per request | Server over generator CPU |
|---|---|---|---|
| Baseline request path | 4 | 10.1-13.3 | 2.02-2.18 |
| Encode and decode each range state once (`StateCache`) | 3 | 9.1-12.0 | 1.71-1.82 |
| Send a version instead of a known value | 4 | 8.2-9.2 | 1.64-1.88 |
| One connection per pair of loops, not two | 3 | 7.0-11.1 | 1.71-1.88 |
| Rounds in a circular array (`SequenceTable`) | 2 | 8.8-15.0 | 1.66-1.85 |

Only the first change is clearly above the noise, at about 17%. The others stay for what they remove by construction: the
value from every matching read reply, half of the writes per peer and turn (which matters with many peers, not with two),
and a hash map that had 9% of a profile.

The plan was a hash of the descriptor in each reply. Caching by the encoded bytes removes the same decoding, needs no
fallback message for an unknown hash, and leaves safety independent of hash collisions.

## Tried and dropped

| Attempt | Result |
|---|---|
| Netty's epoll transport instead of NIO, on the fourth row above | 7.2-10.8 µs, ratio 1.60-1.77 in three runs: within the noise. NIO needs no native library, so it stays. The change is three class names in `EventLoops`. |
| io_uring, by the same change | No request succeeded. [transport.md](transport.md) has the cause and later measurements. |
| SET in one round trip (commit a17a581): store at the node's clock, and store again under a higher version if a replica held one | The simulator failed 14 of 62 seeds: 8 stale reads, 4 revived keys and 2 other violations. Even with the check skipped, the gain on the log engine was within the noise: 16.0, 20.5 and 29.7 µs against 20.8, 20.4 and 27.3, alternated. `SETNEWER` is the safe form. |
| Tokens chosen so that a node has fewer peers | Simulated in [token-allocation.md](token-allocation.md#fewer-peers-per-node). |

## JVM options and pacing

Log engine, three nodes of four cores, 5 M keys, on an otherwise idle 32-vCPU machine. One run of 6 s per cell, so small
differences mean nothing; the first row also waited more for its host's CPUs than the others. Each cell is the higher of
read and write p99, and server CPU per request.

| Configuration | 300,000/s | 450,000/s | 600,000/s |
|---|---|---|---|
| G1, no further options | 27 ms, 30.9 µs | 73 ms, 21.5 µs | reached only 506,000/s |
| + huge pages, compact headers, Netty on Unsafe without leak sampling (together) | 10.7 ms, 26.9 µs | 11.7 ms, 19.8 µs | 48 ms, 15.4 µs |
| + turns of at least 250 µs when busy (`TurnPacer`); **chosen** | 7.7 ms, 23.5 µs | 9.5 ms, 17.3 µs | 12.5 ms, 13.9 µs |
| The chosen row with ZGC | 6.8 ms, 23.4 µs | 10.8 ms, 18.2 µs | 13.9 ms, 14.8 µs |
| The chosen row with the serial collector | 7.9 ms, 23.4 µs | 12.2 ms, 17.8 µs | 16.9 ms, 14.2 µs |
| The chosen row with three data loops | 7.8 ms, 19.5 µs | 9.5 ms, 15.0 µs | 15.9 ms, 12.9 µs |

- Pacing nearly got dropped. On one-core nodes without storage it saved 0-13% of CPU and raised the median from 1.6 to
  3.5 ms. Its real gain appears only beside a commit thread: unpaced loops poll for a few messages at a time, and the tail
  grows when they leave no core free. It costs about 0.8 ms of median latency at high rates, and is off below 30,000 peer
  requests per second and loop.
- G1 met a pause over its 5 ms target by shrinking the young generation to 150 MB. But a young pause took 2-5 ms at 150 MB
  and at 2 GB alike, so that only made pauses 15 times as frequent. The young generation now has a minimum size. This
  change was not timed alone.

## The worst untuned case: large values

1 MiB values first collapsed under load, then exhausted the heap ([bugs-request-path.md](bugs/bugs-request-path.md)). After
those fixes, a profile showed G1 running marking cycles all the time, because each value was a humongous object. Regions of
8 MiB raised three one-core nodes from 434, 444 and 414 requests/s to 555, 628 and 536, alternated. ZGC gave 445. What
remains is mostly copying: a value is copied about four times per node.

## Goodput under overload

One run at three times the peak served 25% of it. The first guess was the generator's own backlog, because 60,000 requests
in a closed loop were served at full speed. 200,000 reproduced it: the admission limit was 8,192 per loop, and all of those
ran at once. Once a round trip passes the resend delay, each of them multiplies its messages, which keeps it there.

The window now admits at most 1,024 operations per loop. Three runs of 6 s each on a busy machine, old first and then new,
not alternated:

| 200,000 in flight | Served, requests/s | Errors |
|---|---|---|
| Before | 204,000; 79,000; 197,000 | `NOQUORUM`, `UNCERTAIN` and `TRYAGAIN` |
| After (0061ea3) | 535,000; 620,000; 646,000 | `TRYAGAIN` |

Between those runs, 4,096 in flight gave 466,000-661,000 before and 377,000-535,000 after, with different neighbours on
the machine. In both versions the one node that was inspected refused about 24 M replica requests in storage, presumably
at its full write queue. Nobody waits for the third replica, so at saturation one can fall behind and rely on repair. That
is taken up in [beyond-the-log.md](beyond-the-log.md).

## What is left

The profile of a node on the log engine is flat: 20% commit thread, 14% index and log reads (cache misses), 14%
coordinator, 11% socket calls, 5% client port and 5% repair. Prefetching the index cells of a whole frame is the next
candidate, and was not tried.

[tail-latency.md](tail-latency.md) continues this entry: it replaced G1, changed the number of loops, and explains the
unrepeatable p99. [transport.md](transport.md) measures io_uring.
