# What the fixes after 0.7.0 cost the main job

The new memory accounting and the rules for reports touch every request, so the main job was timed against 0.7.0. Each bug's file in [bugs/](bugs) has its own cost.

Three nodes of four cores ran on an otherwise idle virtual machine with 32 AMD EPYC vCPUs. The two builds took turns.

```sh
bin/tessaline bench fleet --keys 1000000 --threads 9 --mget-fraction 0.2 --warm-up 15 --duration 15 --no-read-back
```

| Build | Thousand requests/s | Server CPU per request, µs | Write p99, ms | Wait for the host's CPUs, s |
|---|---|---|---|---|
| 517e7f29 (0.7.0) | 540, 557, 573 | 14.7, 14.0, 13.4 | 3.8, 3.6, 3.5 | 0.8, 0.3, 0.2 |
| dac2fae2 | 554, 572, 184 | 14.1, 13.5, 27.5 | 3.8, 3.6, 17.8 | 0.3, 0.3, 207 |

The last run lost half of its CPU time to the hypervisor, and says nothing of the build. The other two lie within the range of 0.7.0. No request failed, and the checker found no violation.
This closed loop of 1,024 requests is bound by latency, so the CPU time is the better measure. Proxies and conditional writes were not timed.
