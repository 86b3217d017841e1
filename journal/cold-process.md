# The cost of a cold process

## Problem

A new cluster's first 15 s had 150 times the steady p99, because founders did not warm up. The in-process warm-up
([tail-latency.md](tail-latency.md)) is also a throwaway cluster that we would rather not have. The candidates to replace it were the
ahead-of-time cache of JDK 25, and a [gradual share of the slots](slot-shares.md).

## Measurements

`bench scenario new-cluster kill-node` with cluster clients, on three nodes of 4 cores.

| Variant | Rate | p99 of the first 15 s, ms | Steady p99, ms | Worst second of a return, ms |
|---|---|---|---|---|
| Gradual share only | 400,000/s | 1,313; 1,499; 1,463 | 5.8; 5.0; 5.9 | 207; 358; 122 |
| With the warm-up, also of founders | 400,000/s | 26; 29; 10 | 14.5; 8.5; 6.9 | 306; 3,445; 902 |
| G1, no warm-up | 300,000/s | 912 | 7.5 | |
| G1 and a cache with the profiles of a run under load | 300,000/s | 1,116 | 6.8 | |

The first two rows were alternated on one machine, but a second cluster ran at its peak beside most of the second row's runs only. The last two are
single runs on another host.

- **The cache gained nothing.** It holds profiles but no code. Under ZGC, JDK 25 stores no profiles at all: 0 methods, against 8,576 under G1.
- **A gradual share cannot help founders**, which are all equally cold, or plain clients, which all return at `/ready`.
- **The warm-up costs no throughput.** The closed-loop peak was 797,000, 814,000 and 943,000/s with it, and 792,000, 784,000 and 900,000/s without.
- **The worst second of a return came early,** 3-14 s after the start, while the node catches up or warms up and has no slots. The last 15 s, which include
  its growing share, stayed under 40 ms in both variants. We did not find the cause on the peers, or whether the warm-up or the second cluster made it worse.

## Decision

The warm-up stays, and founders run it too; `init` waits for it. The gradual share stays, since slow nodes need it anyway. No profile cache was added.
A restart still warms up for the sake of plain clients, which we did not measure again.

The JVM's deoptimization log showed that the warm-up lacked HTTP health checks, cluster clients, large values, unread replies and long pauses. Adding the
health checks and the last three cut the sites that were deoptimized in the next 30 s from about 60 to about 25 (one run each).
