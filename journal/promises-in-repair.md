# Promises in transfers, repair and purging

## Problem

[Conditional writes](../docs/conditional-writes.md) are Paxos per key, and Paxos is safe only if an acceptor never forgets a promise. Here acceptors are
replaced all the time: by a handoff, a takeover, or a rebuild after a wiped disk. And purging exists in order to forget keys.

## A promise is part of the record

| Option | Verdict |
|---|---|
| A table of promises with a transfer of its own | Every move would need a second snapshot, second cursors and a second argument for why nothing is missed. Not built. |
| Drop promises in a move, and fence old ballots by the range's epoch | Every restart changes an epoch, and ballots would have to carry it through write-backs and repair. Not built. |
| The promise is a field of the record, and a key with nothing else has a placeholder | Chosen. A prepare is a store, so the argument that a new owner has every store of a quorum covers it. The ownership protocol did not change. |

Fingerprints and `RecordHeader.changes` include the promise, so most of repair needed nothing. Reading every path found three places that did.

| Place | What would have gone wrong | Test |
|---|---|---|
| `RecordBatch` admitted a record by its version's timestamp | That of a placeholder is 0. It now counts as old as its promise. | `PromiseRepairTest` |
| The sweeper turned every candidate into a tombstone | A live value with an open promise is a candidate too, and would have been deleted. `PurgeProtocol.Request` now rejects such a tombstone as well. | `PromisePurgeTest` |
| Purge rounds built tombstones from the version alone | They replace the record, so the floor and the changes that a retry looks for were lost. | `PromisePurgeTest` |

`ChangeMerger` looks up only the last listed change of each key. That is sound because the log reports the result of each merge. We first let the simulated disk log a prepare as a
bare placeholder, expecting the engine to do so. A replica that had the promise then skipped the value before it, and moved its cursor on. The engine logs the whole header
instead, so the code that combined such entries was deleted, and `ChangePage` states the rule.

## Proposals that overlap a move or a purge

An executable model of one key needed up to 1.6 million random schedules to find its counterexamples about purges, so they have directed tests on whole nodes:
`PromiseMoveTest` and `ProposalPurgeTest`. Their coordinators are not replicas and time out after ten minutes, so one held message can span a move or a purge.
Each rule is a mutation in `mutations.toml`, and each was seen to fail.

| Mutation | What its test then shows |
|---|---|
| `transfer-drops-promise` | The new copy votes without the promise. |
| `prepare-skips-pending-node` | An `INCR` overwrites a report that was acknowledged and read, and returns 11 instead of 101. |
| `purge-erases-open-promise` | The same, with 1 instead of 101. |
| `prepare-ignores-purged-round`, `exec-ignores-purged-round` | The revision of an absent key survives a `SET`, a `DEL` and a purge. |
| `retry-ignores-purged-round` | An `INCR` counts twice. |
| `later-record-votes-below-purged-round`, `late-read-ignores-purged-round` | Two `INCR`s return 1. |
| `later-record-answers-set-below-purged-round` | A `SET` is acknowledged, and the key is absent. |
| `pending-erasure-keeps-floor` | A report is ignored after another quorum has forgotten the key. The model's search never detected this one. |
| `reset-skips-unchanged-result` | A report gets `ERR` after `RESETEVENTTIME`. |

Comparing the first coordinator with the model found one hole that the model cannot have, because its replicas merge and read in one step. A real replica reads the promise after its sync,
possibly from disk, and no barrier makes an erasure wait for that read. If the key was purged meanwhile, the replica found no promise and voted for an accept that had been outbid.
It now tests the purged round again after such a read. The first version of the test passed without the fix: a repeated copy of the accept was answered from memory first.

## Closing abandoned promises

A coordinator that dies after its prepare leaves an open promise. The key's next request closes it, but a key may get none, and a placeholder would then stay forever.
Erasing it after a timeout is unsafe, since the accept may only be delayed. So the sweeper reads the key through its node's coordinator. That is an ordinary `GET`, so
closing adds no protocol and nothing to prove.

The first plan made a record due at its promise's timestamp. That fails in both directions. A report's ballot ignores cluster time, so a running proposal can look hours old.
A coordinator with a wrong clock leaves a promise that is not due for years. An open promise is therefore always a candidate, and the sweeper measures the age itself: it keeps
the fingerprints of its previous sweep, at most 4,096 per sector, with the monotonic time at which it first found each. A restart only begins the 60 s again.

Reading every open promise at once, without an age, would be correct too. But each sweep would then add a reader to every key that has a proposal in flight.

The limits (four reads at a time, 400 per second and node) are chosen, not measured. Each read may hold a value of 8 MiB.

Closing a far-future promise of an absent key leaves a far-future tombstone, which stays until its time, like that of a `DEL` from the same clock.

## Erasing the hidden records of 0.6.0

Their keys carry the hash tag of the key that they describe, so they are spread over all slots and no range deletion reaches them.

| Option | Verdict |
|---|---|
| Delete them through purge rounds | Needs all three replicas and two more writes each, and many have a report history, which is never purged. |
| A compaction filter | Covers neither the log nor the simulator, and a cold table may never be compacted. |
| Each replica scans its headers once | Chosen. Nothing reads the records at level 5, so replicas may differ meanwhile. |

Only the receiver filters, in `LocalCopy.mergeRecords`. Filtering the source's scans and hashes too would save some bytes during one upgrade, but a chunk must hold a record to name its
position. A comparison that finds hidden records fetches and drops them once, and then has its cursor, so the difference causes no further traffic.

No marker says that a cluster was created at level 5. A node that starts at that level scans at once, finds its store empty, and records the scan as finished.
A node that sees the level rise first waits 60 s for stores and purge rounds of level 4. A hidden record that arrives even later stays, and costs its bytes.

On three real processes, two imports of 3,000 reports by 0.6.0 left 9,000 records per node. 95 s after a rolling upgrade, each node had erased 6,000 and held 3,000. That was one run, with all
records in the log. The scan's cost on large tables was not measured.

## The rules of 0.7.0

### Open promises

A promise is **open** while it is above the key's version: its proposal is running, or its coordinator has failed. A key with an open promise enters no round, and
a replica does not erase a key that got one during the round. A closed promise is erased with its tombstone, because the purged round then refuses every store that the promise would have.

The next request for the key closes an abandoned promise. If none comes, a replica that has found the same promise in its sweeps for 60 s reads the key. That read proposes
no change, which leaves the value, or else a tombstone that is purged as usual. A node runs four such reads at a time and at most 400 per second, and counts them in
`tessaline_purge_promise_reads_total`.

### Hidden records of 0.6.0

The jobs of 0.6.0 stored hidden records, under keys that start with `\0tessaline-reservation{`. Until the upgrade is complete, they are repaired and purged like other records.
About a minute later, each node scans its keys once, at the pace of a comparison, and erases them. The scan resumes after a restart, and `tessaline_purged_hidden_records_total` counts its result. From then on, no
transfer or repair stores one. A node that starts empty in an upgraded or new cluster has nothing to scan.
