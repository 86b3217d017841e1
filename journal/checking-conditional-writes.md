# Checking conditional writes

## Problem

The register checker relies on each read naming the write that it saw, and on writes not depending on the state. `INCRBY`,
`APPEND`, `SET NX` and the count of `DEL` break both. The simulator's other checks compared versions, but a proposal stores
an old value under a new version, so a revived value would have passed them. The design's model covered one key without
batches, restarts or upgrades, and the implementation departs from it: it evaluates on the record that the prepare finds.

## The history checker

Linearizability is NP-complete here, so `KeyHistory` searches, with reductions that lose no order. Two safeguards make up for
their intricacy. An order that the search finds is replayed on a separate, plain specification, so a wrong reduction cannot pass a
history. And a test compares the verdicts with an exhaustive search; 200,000 histories of eight calls agreed.

Each cell has five valid histories of 5,000 calls of all commands, of which 10% fail, and counts those that stayed `UNDECIDED`.

| Search | 16 clients | 32 clients | Simulator |
|---|---|---|---|
| Depth first; a shown value pins its `SET`; unobserved values are interchangeable | 2 | 4 | |
| Uncertain increments only if they can change a length | 2 | 4 | 1 of 200 general seeds |
| Restarts from a random ancestor; a value's first `APPEND` pins it like a `SET` | 0 | 0 | 9 of 1,500 runs with contention |
| Calls in the order of their replies, and by selective guards only after some restarts | 0 | 0 | 1 of 1,500 |

The second row was a wrong guess. The searches were stuck because they had spent an uncertain `DEL` hundreds of steps earlier, or had
overwritten a value that a read still needed. The last undecided history had 110 overlapping calls, so the workload now keeps
about 40 open per key. The simulator could have given the search its ballots as hints, but real processes have none to give.

Unique amounts for increments sound better than they are: with 100 uncertain ones outstanding, each gap is a subset sum. So the
workload has three amounts, and appended tokens identify single writes.

## The workload

Every uncertain write can explain away one later anomaly of its key, so keys are replaced after 150 calls. A report's reply does not say
whether it applied. `ReportBounds` therefore marks a report as required if it is later than every other report and every clock, and as
forbidden if an earlier call has proved a higher floor. `report-vote-ignores-promise` is the mutation that needs this.

`ReportChecker` now orders reads twice, by version and by floor. `LOST_PROMISE` is the counterpart of `STALE_QUORUM`: once a
proposal is on any disk, every quorum must know its ballot. It catches a merge that drops promises within five seeds, without any client
having to lose a race.

General runs seldom let three coordinators meet within a millisecond. Runs with contention cost about the same, and send mostly such bursts.
They did not catch mutations sooner, but found two of the bugs below. The mutations that neither kind caught reliably
have directed tests, four of them in `PartialStoreTest`.

## Bugs found

| Check | Cause |
|---|---|
| `AVAILABILITY` | Without any fault, a `DEL` that another `DEL` outbid ended `UNCERTAIN` when a blind `SET` erased the history. Ballots now lead cluster time. |
| `AVAILABILITY` | An accept with a quorum of votes counted as missed if an owner and its pending node were outbid. |
| `AVAILABILITY` | Reads failed together with an uncertain write of their batch. |
| `AVAILABILITY` | The fix of that split a batch, which then restarted as a blind write, was joined again, and looped until its deadline. |
| `REPORT_ORDER` | A restored value kept the hash in its floor, so a report of the same millisecond replaced it. |
| `P6_LINEARIZABILITY` | Under wrong clocks, a report that another proposal had adopted got `ERR`, which means that it was not applied. |
| `FEATURE_LEVEL` | During an upgrade, a report whose second query missed the record that had superseded it sent a prepare. |
| `STALE_QUORUM` | A read behind a change returned a version that no replica had. Clients could not see it. |

Moving ballots ahead of cluster time also made two directed tests pass without the rules that they test, which only the mutations showed.

The checkers had mistakes too. A `DEL` and a restore can share one ballot, so that ballot is not a tombstone's. Two floors of one microsecond
differ in their write ids, and mean the same. A record that inherits a promise in a recovery is not lost. The final step of all clocks overtook a
delayed read of an expiring key. And the limit on a catch-up allows for records but not for changes, so two runs with
contention at 5,000 B/s finished 35 and 47 s late, and one general run 87 s late. The limit stays as it was. Runs with contention now stream at the
default rate, and general runs with that throttle and a long change log send a tenth of the bursts on mixed keys.

## Mutations

Each of the model's rules has a mutation, and so does each departure from it. All 145 entries of `mutations.toml` were caught, in parts, on commits
before the last fixes: 67 by random seeds, the latest at seed 277, and the others by directed tests. Five entries had gone stale without failing to
apply: their test had come to pass without the rule, because `DEL` and the jobs no longer reach it or because ballots lead cluster time.
`ballot-below-request-id` survived for the same reason until the workload sent ids that are ahead.

## Hashes, expiry changes and blocks

The reductions of `KeyHistory` assume one string, so hashes got a second checker instead of more cases in that one. Checking each field as a string would have reused it, but cannot see a block that applies in part.
`HashHistory` runs a plain search on an immutable specification, and stays fast by limiting its clients instead: about ten overlapping calls, and a new key after four uncertain ones. The simulator and the audit share its command generator.

A history has no cluster time, so most event times are before or after that of every write, and most expiries are never reached. Their outcomes then depend on the order alone. The others branch.

It found no bug in the product. Of five mutations, four fail 2 to 12 of the first 24 seeds with contention. A block that shares its proposal with earlier writes first fails at seed 96.
A `WATCH` that misses an expiry survived 24 seeds, and keeps its directed test.

About 1,700 seeds and the audit's `clock-jumps` and `partitions` had no violation on a hash key. The audit does not require its hash calls to succeed, leaves them out of `calls.jsonl.gz`, and compares no hash in an export or a backup.
Its export check first crashed on a hash, which `ConditionalAuditIT` could not show, since that exports nothing.
