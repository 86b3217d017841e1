# The faults of 0.4.0, and their tests

An outside check of 0.4.0 (commit eb2553b) found the faults below. A model that had written none of the first fixes then ran each test against that
release, and reviewed the checks that had changed. The decisions are in the journal entry of each mechanism.

## Evidence

**Source** means that the test was compiled into the tree of eb2553b, with only the fixtures that it needs. **Binary** means that the system test
ran with that release's launcher. Each was run once. [backup.md](backup.md) has the writes of an ended restore.

| Fault | Test | Against 0.4.0 |
|---|---|---|
| A2: a snapshot matches the proof on the machine that its volume left | `DiskConfirmationScenarioTest`, `RestoredDiskIT`, `DisputedProofScenarioTest` | Source: `STALE_QUORUM`. Binary: the reads are answered. |
| A3: a rolling restart reorders the writes of ioredis | `WriteOrderIT`, `RedirectTest` | Binary: both cases fail, one with 774 of 16,178 keys. |
| A4: a report is not routed or prefixed | `RespServerTest`, `StockClientsIT` | Source: `ERR syntax error` |
| A5: a complete backup lacks a file | `PrunerTest` | Source: three kinds of file go unnoticed. |
| A6: the backups of two clusters are confused | `PrunerTest` | Source: both cases fail. |
| A7: a comment is a secret | `StartSettingsTest` | Source: all six files are accepted as a cluster secret. |
| A8: an AWS profile or web identity is ignored | `S3FaultsIT` | Binary: the machine's key signs instead of the role's. The profile case fails too, but with a status 400 from the mock. |
| A9: a paused rack sets the time | `PausedMachineTest` | Source: both cases take the paused rack's time. |
| A10: 256 tokens are 80 | `TokenSetsTest`, `ReplicaGroupTest`, `ThousandNodeTest` | They do not compile. Binary: `--independent-tokens` is unknown. |
| A11: the checker takes an expiry from the product | `ReportCheckerTest`; the mutations `doubled-report-expiry` and `halved-report-expiry` | It does not compile. The mutations now fail `EXPIRY_TIME` at seeds 8 and 1. |
| A12: the fault mix lacks full disks and paused restores | `RandomScheduleTest`, `reboots` | Those faults do not exist. Now 4,000 seeds reach 207 takeovers from a full disk and 19,706 reads after a restore. |
| A13: a cloned receiver is exempt from the majority | `HandoffScenarioTest` | Source: the write is acknowledged. `reboots` reads a metric instead of a log line. |
| B1: reads of large values stop the nodes | `LargeColdValuesIT`, `FlowControlTest` | Binary: `NOQUORUM` at 256m and 2g, `OVERLOADED` at 512m |
| B2: a full receiver fails requests | `FullReceiverIT`, `FullDiskScenarioTest` | Binary: `NOQUORUM` with two full joiners. Source: all four cases fail. |
| B3: a claim blocks a rebuild | `FullDiskScenarioTest` | Source: five cases fail. |
| B4: nothing says whether a node can stop | `MaintenanceIT`, `AvailabilityTest` | Binary: status lacks "Must stay up", and `check-stop` is unknown. |
| B5: `CLIENT LIST` stops a node | `HeavyClientsIT` | Binary: `OutOfMemoryError` |
| B6: a vanished client holds its connections | `ConnectionLimitsTest` | The test's reading of the kernel's timer, by a script against the binary: 7,199 s |
| B7: blocked UDP makes `/ready` false | `HealthTest`, `DiagnosisIT` | Source, without the two assertions on new names: not ready after 5 s |
| B8: an expired certificate replaces a valid one | `TlsOptionsTest` | Source: both replacements are accepted. |

`StoredFormatIT` had no backup of 0.4.0, and now restores two that its binary wrote.

## Review of changed checks

| Check | Verdict | Now |
|---|---|---|
| `DiagnosisIT` cut off all peers, and dropped its assertion on a node with only outbound TCP | The filter is as strict for the isolated node's page. The assertion had found a bug: a node polled its own status over the network, and so called itself silent and not ready. | It answers itself directly, and the assertion is back. |
| `DiskFaultIT` spared tables under 8 KiB | Weaker | The node opens each table until one repeats RocksDB's message, and names it. The test damages all tables again. |
| `rollbacks` confirmed disks after a stop of 25 s | Weaker: the stop always took about that long, and a confirmation would hide a restart that waits wrongly. | Both racks restart at once, the current one behind a partition. No disk is confirmed. One run passed, with 837,171 calls. |
| Waits after a confirmation grew from 15 to 32 s | Weaker: they took the product's constant, and allowed 17 s more. | A late confirmation has the original 15 s. An early one must not vote at 32 s and must serve at 37 s. |
| `RestoredDiskIT`, the moved volume | Vacuous: it passed its refusals on 0.4.0, which had not voted after 4 s. Now the lagging node's own proof had lapsed. | That node is paused instead of killed, and the refusals last 12 s. |
| `HeavyClientsIT`, large values | 24 values, most of them still in the log | `LargeColdValuesIT` has 80, and requires them to be in the tables. |

## Reads of large values that have left the log

Three nodes held 80 random values of 8 MiB in their tables, and 60 connections pipelined 30 `STRLEN`s or `GET`s each, for 6 s. At 512m nothing failed.
At 2g on 8 vCPUs, 1,940 of 2,820 `STRLEN`s got `NOQUORUM`. A read from the disk always outlasted the hedge delay, so both other replicas loaded and sent the value
too, outside the client budget. The heap filled, and ZGC kept stalling allocations.

| Change, on top of those that were kept | 8 vCPUs | 2 vCPUs for all three nodes and the clients |
|---|---|---|
| Hedge a read only after 64 ns per expected byte (kept) | No failure in 6 phases, 3 of them beside 16 busy processes | Failures in every first phase of `STRLEN`s: 53 to 1,337 in 9 runs |
| Read the row through native memory, which halves the garbage | | 518 to 884 in 4 runs |
| No overdraft of the window for capped costs, and costs recomputed after a wait | | 0 to 842 in 12 runs |
| With that, no hedge while the local disk returns other large values (kept, without the window's change) | | 0 to 355 in 8 runs, 3 of them without a failure |

The allowance first applied to remote replicas too. Six of about 9,000 simulator seeds then failed `AVAILABILITY`, since reads of one key each waited 0.5 s for
a peer that was cut off. It now applies only to the local disk.

With the kept changes and default settings on 8 vCPUs, no command failed in one run at 256m, one at 512m and three at 2g. Each had three phases: `STRLEN`s, `GET`s
whose clients disconnect after 6 s, and `GET`s that are read to the end. The small key's slowest read took 0.47 s during a phase, and 0.04 s after one.

What remains on 2 vCPUs are allocation stalls of up to 1 s, with only two to six reads in flight per node, and with a heap of fixed size too. Each timeout then fails the rest of its
pipeline. No node exited, and a small key was served right after every phase. With the serial collector the same input passes there, so the test uses it below 4 cores.

## Runs after these fixes

Each ran once, on commit e5b42814 unless stated: `bench faults` seeds 101 and 103, `reboots` (1,643,887 calls), `wrong-clocks` (1,105,249 calls), the rolling upgrade
from 0.4.0 under checked load, and `DemoIT` with the fleet example. Simulator seeds 1 to 8,000 ran on 0a58a52a. All passed.
