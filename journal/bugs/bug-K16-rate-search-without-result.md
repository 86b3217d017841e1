# K16: a rate search gave no result in 420 s (not reproduced)

**Found by** the benchmarks of 0.5.0, [once](../measurements.md#the-search-on-a-machine-of-its-own). A model ran the search twice, with the nodes' logs, safepoint logs and a thread dump per minute.

```sh
bin/tessaline bench fleet --search --cores-per-node 1 --memory 2g --keys 300000 --threads 1 --concurrency 8192 --p99-limit 20
```

| Closed loop, limit on p99 | Peak per second | Trials, confirmations | Duration | Requests, failed |
|---|---|---|---|---|
| 1,024, 100 ms | 202,000 | 5, 1 | 241 s | 34.9 M, 0 |
| 8,192, 20 ms | 206,000 | 7, 1 | 263 s | 32.1 M, 0 |

Nothing hung, and no answer was wrong. The nodes had one core each instead of four, on a shared host, so the rate was a fifth of the original's and the limit of 10 ms was out of reach.

**Explanation, unproved.** Each failed confirmation adds 60 s, and the search allows eight. So a working search can take over 420 s on a noisy machine.
The lost output cannot exclude a hang. There is no test, since no defect is known.
