# The runs behind the published figures

The manual gives each figure as a range. This file has the single runs, and those that did not finish.

## Throughput of 0.3.0

Requests per second, one figure per trial. The trials ran one system per invocation of `bench compare`, Tessaline's with
`--warm-up 15` and, after the first, `--step 10`.

| System | Rate | Closed-loop peak | 512 connections, one request each |
|---|---|---|---|
| Tessaline | 354,799; 319,551; **none** | 811,024; 779,374; 595,000 | 172,671; 167,274 |
| Cassandra 5.0.9, durable | 14,929 | 45,535 | 19,112 |
| Tessaline's finished trials over durable Cassandra | 21-24x | 17-18x | 9x |
| Durable Cassandra, three separate trials without `--keep-cpus-awake` | 15,782-15,933 | 35,100-35,458 | 22,931-26,897 |
| The same in its default mode, which syncs after the reply | 27,000-31,684 | 53,877-59,665 | 39,473-50,283 |

The search lowers a failing rate in steps of 10%. Tessaline's third trial was stopped unfinished: its p99 was 12-17 ms at every rate from
428,000/s down to 227,000/s. It has no profile. [cassandra-comparison.md](cassandra-comparison.md) has Cassandra's other trials.

The rate of the finished trials is about 10 times, and their peak 13 times, that of the [baseline](baseline.md), which was measured separately.

## Latency through failures in 0.2.0

| Phase | p99.9 in ms, quiet host, two runs | Busy host, two runs |
|---|---|---|
| No fault | 9, 9 | 23, 21 |
| One node paused for 2 s; it resumes | 14, 20; 18, 14 | 60, 125; 60, 67 |
| Cut off silently; the partition heals | **31**, 11; 21, **48** | 110, 114; 213, 99 |
| Slow disk; it recovers | 12, 16; **61**, 14 | 42, 59; 100, 35 |
| Killed; it restarts and catches up | 21, 17; **223**, 19 | 37, 52; 131, 53 |
| Rolling restart, per node | 19-22 and once **95**, 15-21 | 25-36, 41-78 |

The last run on the busy host reached the checker's verdict. The other three were stopped before it.

## Five joins and two leaves in 0.3.0

The six runs on one machine were of development builds, and were stopped before the checker's verdict.
[tail-latency.md](tail-latency.md#joins-and-leaves-in-030) has each run on separate machines.

## Moves in 0.2.0

The run with values of 512 bytes reached a time limit during its read-back, before the checker's verdict. In the replacement with values of
16 KB, the only seconds with a p99 over 25 ms were two that preceded the first chunk.

## 1,000 processes of 0.1.0

Five load runs reached their final read-back. Two further runs ended without a verdict: one with three of the trials of 50 joins and 20
leaves, and one with the timed rack restarts and the crash loops, during which a host was lost.

The node that ran `init` reached 353 MB in a build whose heap could fill 256 MB before a full collection.
