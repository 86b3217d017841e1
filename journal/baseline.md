# The baseline

The baseline is commit 820b05adea77319860b4aaabff327087378653d5: the first version that ran the main job, before
any speed work, with every record in RocksDB. In a plain checkout of it:

    bin/tessaline bench fleet --threads 8 --concurrency 1024 --warm-up 15 --duration 10 --search --trial 4 --no-read-back

Three nodes of 4 pinned cores and 8 GiB, 5 M keys, on an otherwise idle 32-vCPU AMD EPYC virtual machine. Each rate was
confirmed for 10 s only. The runs alternated with commit f1b80ce, which has the log engine and the faster request path
and ran with `--concurrency 4096`.

| Run | Closed-loop peak | Server CPU per request | Rate at p99 ≤ 10 ms | Peak of f1b80ce | Rate of f1b80ce |
|---|---|---|---|---|---|
| 1 | 40,129 | 248 µs | 9,998 | 721,648 | 495,592 |
| 2 | 58,032 | 169 µs | 32,605 | 760,553 | none found |
| 3 | 62,667 | 159 µs | 37,038 | 545,688 | 119,325 |

docs/performance.md has the present figures.
