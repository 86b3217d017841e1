# A fair opponent

## Problem

A ratio against Cassandra means little unless Cassandra is tuned and both systems are measured alike.
`tessaline bench compare` runs one generator, checker and sequence of phases against both, on the same pinned cores.

## Set-up

Cassandra 5.0.9 on JDK 17: three nodes of 4 cores, three replicas, QUORUM, prepared and token-aware statements, jemalloc,
an off-heap trie memtable, memory-mapped BTI tables, leveled unified compaction, no compression and a direct-I/O commit
log. Its heap alone is `--memory` (8 GiB), with off-heap memory and page cache on top, so it has more memory than
Tessaline. It also does less: its writes take one round trip and are ordered by the client's clock.

Its preload runs with the commit log off, which is not measured and keeps it to 73-104 s. It gets no final read of
every key, which would take minutes.

## Choosing the durable mode and the collector

One short trial each on an otherwise idle 32-vCPU AMD EPYC virtual machine: 500,000 keys, 40 s of warm-up, 10 s
confirmations.

| Commit log, collector | Rate at p99 ≤ 10 ms | Closed-loop peak | 512 connections |
|---|---|---|---|
| `batch`, G1 | 23,383 | 35,740 | 19,782 |
| `group` (1 ms), G1 | 18,068 | 39,672 | 27,117 |
| `batch`, ZGC | 17,404 | 36,070 | 24,995 |
| `group` (1 ms), ZGC | no result | | |

The last trial ended without a result, and its output was not kept; it ran first, and its limit of 215 s included
Cassandra's download. `batch` with G1 became the default because it had the best rate, which is the headline. `group`
had an 11% higher peak, so a ratio of peaks against `batch` may be that much too favourable.

## Full trials

5 M keys, 60 s confirmations: `--warm-up 30 --peak-duration 12 --step 6 --threads 4`, the two modes alternating, commit
8fdc4dc. No request failed and the checker found no violation.

| Mode | Rate at p99 ≤ 10 ms | Closed-loop peak | 512 connections | CPU per request at the peak |
|---|---|---|---|---|
| `batch` (durable) | 13,510; 18,253; 19,088 | 34,223; 36,060; 34,946 | 29,860; 25,752; 28,170 | 282-300 µs |
| `periodic` (default, not durable) | 30,287; 31,684; 27,000 | 53,877; 59,665; 57,525 | 39,473; 41,001; 50,283 | 186-203 µs |

Short steps overstate the rate: 26,210/s passed for 6 s in the third durable trial, and only 19,107/s for 60 s. The
30 s of warm-up averaged a quarter less than the same load just after it, so the command's default is 60 s; the
confirmations above came after more than three minutes of load.

## Alternated trials

The three separate durable trials of [measurements.md](measurements.md#other-systems) are from commit 5188244, alternated with Tessaline after 45 s of
warm-up. Cassandra's peak matched the trials above. Its rate was 13% lower, one step of the search: about 17,600/s failed the 60 s
confirmation three times, with a write p99 of 28-57 ms. Tessaline's rate rose from 390,000/s at e5d5481, which was not
alternated with these trials.

Version 0.2.0 reached 413,000, 477,000 and 479,000/s in those trials, with peaks of 601,000-681,000.

## Version 0.3.0

Its trials had higher peaks but lower rates, and the third found none. The first two ran on 7e930d2, which lacks two later fixes to
export and repair. The last step of the third overlapped a build. To tell the code from the host, we alternated the two releases on a
separate machine, at 400,000/s for 8 s on 300,000 keys:

| Release | Write p99, ms | CPU per request, µs | Failed before that phase, in the founders' cold start |
|---|---|---|---|
| 0.2.0 | 67.5, 8.7, 20.2 | 20.5, 17.0, 18.9 | 2,195, 468, 1,097 |
| 0.3.0 | 12.7, 8.8, 21.2 | 18.5, 17.1, 18.8 | 1,423, 300, 513 |

So we saw no regression, and no gain, in steady state.
