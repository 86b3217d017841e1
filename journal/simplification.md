# What 0.5.0 simplified, and what it left

## Problem

Core and server grew from 36,500 to 53,600 lines in 0.4.0, partly by parallel mechanisms. A comparison with etcd's raft, Kafka, Chitchat,
Aeron and TigerBeetle listed the places where those projects were simpler.

## Done

| Place | Change | Check |
|---|---|---|
| `ownership` and `node` had 39 and 33 classes in one directory | Five and four subpackages. The price is that their shared state is now public. | ArchUnit |
| Members were polled by three implementations of retries and timeouts | `MemberPoll` also serves clock readings and load samples | 3,000 seeds after each of the two steps |
| `RangeWork` had five flags and three counters, and `HandoffSender` a mode flag | `RestartState`, `SenderState` and `AbortHistory`, beside `TakeoverState`. The receiver and the recovery keep one flag each. | 2,000 seeds have the same totals before and after |
| `Probe`, `Share`, `Claim`, `Candidate`, `Manifest` and the token count had several meanings | Renamed | |
| Five load tests started their clusters in three ways | `TestbedOptions` | |
| The simulator kept two baselines and three token strategies that had lost | Deleted; commit f1c79f93 has them | |

A search of the compiled sources for members without a reference found only six. The remaining duplicates of six or more lines are option
declarations, constructors and record accessors.

Measuring the manual's simulated figures again showed that `simulate scale CRASH` failed at 1,000 nodes, with 18 s against a limit of 10. It crashed its node
3 s after the start, and a new process accuses nobody for its first second per 50 members. The scenarios now begin after that allowance, which also exposes the
first 17 s of `PAUSES` to verdicts. The manual now states the allowance.

## Left, and why

**One status exchange for all peer facts.** The polls differ in what they need, so one message would be a union that is sent at the highest of their rates.

| Poll | Peers | Lane | Runs |
|---|---|---|---|
| `PeerStatusExchange` | Successors by id, so that every member is watched | TCP | Every 2 s |
| `SlotReporter` | Those that would take its slots | TCP | Every second, only under load |
| `ClockPoll` | Random ones, for the median | UDP | Every second |
| `HealthMonitor` | All | UDP | On six nodes |
| `ReachabilityCheck`, `PredecessorCheck`, `FeatureLevelTracker` | All, or a sample | UDP | At a start or an upgrade |

They were also [not the cost of an idle node](start-and-idle-cost.md#wrong-guess).

**Explicit fields in `Version`.** A kind and an erasure flag would add a byte to each record in the log, the index, the tables, backups and every reply. Stored
data of three releases has the packed form, so its decoder would stay beside the new one. The order of versions also depends on those bits. That is more code
and a new format for no user's gain. Only `Version`, `WriteKind` and the comparisons on the request path read the bits. This was judged on paper.

**One set of fault scenarios.** `scenario`, `faults` and `audit` share one cluster fixture, but not their scripts. The audit is the independent check: it has its own
client, workload and checker, takes minutes per scenario and needs network namespaces. `scenario` runs in seconds without them, and measures latency. One script for
both would change the timing of one of them, and deleting either `upgrade` would drop a check: one is a rolling restart in which no request may fail, and the other has
crashes, a downgrade and a wipe.

**Code for release 0.3.0.** No node serves a peer of 0.3.0. What remains reads its stored data (`WriteKind.LEGACY`, ids that two racks share, independent tokens), or
refuses its running cluster before a data directory is upgraded beyond it (`OldClusterCheck`).

**`Report` and `epoch`.** A bare report is the record of `SETNEWER`, and `RESTOREREPORT` makes that name public. The others are qualified by their subject, as in
`SlotReport`. The type `Epoch` orders the entries of a range, and an `epochId` always names one opening of the log.
