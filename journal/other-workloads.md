# Other workloads on the batched path

## Problem and method

Batching was tuned on pipelined `GET` and `SET`. No other workload may be slower than in 0.4.0, and most had not been timed.

Both releases ran at once on the same pinned cores of an 8-vCPU AMD EPYC virtual machine, and took the load in turn while the other was idle. Server CPU time is from `/proc`.
Unless a row names another, the commit is ec26614a, with three nodes of 2 cores. Figures are thousands of requests per second, in the order of the runs.

| Workload | 0.5.0 | 0.4.0 |
|---|---|---|
| `fleet` | 439, 641, 545 | 316, 436, 403 |
| `SETNEWER` with an expiry | 637, 617, 516 | 332, 429, 420 |
| 90% writes | 419, 445, 389 | 249, 183 (19% steal), 255 |
| `MGET` of 100 keys | 1,156, 1,177, 1,078 | 885, 896, 784 |
| A connection per request | 7.71, 7.83, 7.65 | 7.63, 7.81, 7.67 |
| TLS, on a slow machine | 283, 289, 254 | 221, 247, 264 |
| TLS, 0a58a52a | 476, 500, 532, 477 | 322, 351, 349, 344 |
| 1 MiB, only reads | 5.43, 5.16, 5.07 | 4.70, 4.34, 4.30 |
| Six nodes of one core: `fleet` | 476, 447, 547 | 316, 292, 315 |
| ... plain clients | 419, 397, 394 | 280, 237 (16% steal), 313 |
| ... `MGET` across groups | 772, 894, 578 (18% steal) | 469, 519, 429 (21% steal) |
| 512 connections, 3 cores per node, 613071e0 | 260, 255, 247 | 160, 169, 161 |
| One `GET` at a time, 613071e0: medians of nine runs, for two clusters each | 6.50, 6.54 | 6.53, 6.70 |
| One `SET` at a time, likewise | 1.76, 1.75 | 1.81, 1.77 |

- `SETNEWER` against `SET`: 831, 864, 815 against 883, 885, 872 on nodes of 4 cores, and 339, 358, 337 against 379, 360, 343 with 0a58a52a. Its rate at a p99 of 10 ms was not searched.
- The ciphers take 7% of a node's CPU time under TLS, so no other provider was tried.
- One request at a time is all wake-ups. Two earlier trials, whose CPUs could halt, gave 0.82-0.99 of 0.4.0, with single runs 25% apart. The table's runs kept the CPUs awake.
- An early write-heavy run had a p99 of 600 ms, against 135-166 in 0.4.0, on a cluster that also held 500,000 other keys. With 1 M keys that are all rewritten, it was 38-50 against 90-96 ms. The first case is unexplained.

## 512 connections were slower than in 0.4.0

On nodes of one core, half of the CPU time was idle. The round trip was long for lack of CPU, so `TurnPacer` slept in every short turn, and clients that wait for each reply lost that time.

| Variant | 512 connections | Links of 5,000 packets/s, 768 pipelined requests |
|---|---|---|
| 0.4.0 | 47, 53, 56; on another machine 66, 68, 75 | |
| Paced | 37, 32, 37; 57, 46, 57 | 45, 45 |
| Never paced | 68, 79, 65 | 24, 22, with 15-21% steal |
| **Not paced while clients wait for each reply** | on the other machine 83, 93, 102 | 44, 45 |

With 0a58a52a on a slow machine it was 47, 49, 59 against 31, 45, 38. Two fifths of what remains is the write to the client's socket.

## Writes of 1 MiB are still slower

| Commit | Requests/s | 0.4.0 |
|---|---|---|
| f1c79f93 | 1,562, 1,743 | 1,564, 1,681 |
| 613071e0 | 1,672, 1,709, 1,522 | 1,558, 1,704, 1,822 |
| ec26614a | 1,795, 1,741, 1,763 | 1,941, 1,845, 1,892 |
| 0a58a52a, on a slow machine | 1,184, 1,225, 1,241, 1,219, 1,238, 1,255 | 1,416, 1,320, 1,348, 1,274, 1,279, 1,254 |

The first guess was that the disk set both rates: the nodes wrote 1.7 GB/s, and `dd` gets 1.3-1.9. The later pairs show a gap of about 6% nevertheless, and its cause is not established.
The profile is mostly copies. `PackedRecords.add` is a new one, with 3-4%, and the pooled allocator zeroes chunks for 1-3%.

| Tried | Result |
|---|---|
| Netty's adaptive allocator, as in 0.4.0 | 1,467, 1,704, 1,652, 1,724 against 1,491, 1,732, 1,604, 1,532, which is within the noise. Release 0.4.0 had 1,607, 1,749, 1,721, 1,777. |
| Writes of 256 KiB instead of 64 to the client, timed on `GET`s of 200 KB | 2-3% more. Not kept, since it quadruples a connection's direct memory. |

Passing a large value to storage by reference was not tried.

## 24 nodes against three

One 32-vCPU machine, commit fb16818f, one core per node, and the same keys and concurrency per node. The control runs eight separate clusters of three at once, each with a generator on one CPU.

| Run | Three nodes, µs per request | 24 nodes | Eight clusters of three (median) | 24 over three | 24 over the control |
|---|---|---|---|---|---|
| 1 | 17.2 | 43.5 | 30.2 | 2.5 | 1.44 |
| 2 | 9.7 | 28.5 | 22.3 | 2.9 | 1.28 |
| 3 | 15.1 | 25.4 | 20.5 | 1.7 | 1.24 |

The target of 1.3 is missed, but the control misses it too: clusters that exchange no message cost 1.4-2.3 times as much once they fill the machine. The CPUs waited for the one disk 13-37% of the time.
The control had 19-42% steal time, and the 24 nodes 1-8%, which may flatter the last column. The 24 nodes served 281, 469 and 761 thousand requests/s. In the first run, one request got `NOQUORUM`, which was not traced.
Release 0.4.0 was not run beside them, and the remaining quarter has no profile.

## Overload

[shared-bottlenecks.md](shared-bottlenecks.md) has the corrections of the scenario and of the window. Each cell has three overloads of one cluster, as percent of the peak. The steady rates were 60,000, 30,000, 10,000 and 20,000/s.

| Limit | Cluster clients | Plain clients | 0.4.0, cluster | 0.4.0, plain |
|---|---|---|---|---|
| CPU | 115, 80, 98; with 0a58a52a on a slow machine 71, 98, 103 | 102, 76, 86 | 110, 83, 87 | 89, 98, 99 |
| 200 Mbit/s | 94, 91, 94 | 91, 93, 92 | 102, 101, 102 | 98, 99, 98 |
| 5,000 packets/s | 97, 106, 101 | 102, 101, 107 | 107, 99, 109 | 110, 96, 107 |
| 15 MB/s | 97, 94, 96 | 99, 97, 96 | 96, 84, 93 | 98, 84, 93 |

Four of nine CPU runs miss 90%. The machine's speed is the probable cause: between the peak and the overload of the run with 76%, a request's cost rose by 35% in the nodes and by 45% in the generator.
In the run with 71%, the peak came afterwards, so only 212% of it had been offered. No run on a quiet machine confirms that.

Release 0.4.0 does not collapse with these clients either. On the packet limit, its p99 stayed at 2.1-4.6 times the steady one.

With 0a58a52a, `--connections 8 --timeout 30` on the limited disks served 97%, 96% and 98% with no failure. The 200,000 outstanding requests took 2.7-2.9 s to drain, so the first second from 3 s on still had
their latencies, and missed the limit.
