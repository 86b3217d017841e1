# A read restored the revision of a late purge, and a stale `WATCH` committed

**Found by** a model tester of suspected wrong answers, on real processes of 0.7.0.

**How it showed.** Clients watched deleted keys, and a purge round of those tombstones was delayed by 28 s. The keys were set and deleted again, and another rack purged the second tombstones.
The late round then stored the first ones as pending erasure. A `SET NX` lost its accept, and a `GET` closed its promise. After that, 75 of 91 stale `EXEC`s committed, and a killed import revived 75 of 89 keys.

**Cause.** [The earlier fix](bug-late-purge-restores-a-revision.md) gave the pending form a revision of its own, but left it its history. A proposal without a change copies the history into an ordinary record, whose revision was then the old one.

The history misled a second reader. `StoredAttempts` remembers its verdict on each change. If a change from before an attempt returned, it answered "not applied" without looking at the purged round,
so an `INCR` that had been adopted, deleted and erased could run twice. That needs two purges within one request timeout, and was shown only by a unit test.

**Fix.** A tombstone pending erasure says nothing about its key, since any number of writes may have been erased after it. `KeyState.of` now gives it the empty history of an absent key, as it already gave it no floor.
The rules for absent keys then apply, which all test the purged round. The special revision is deleted.

The earlier fix had rejected this, because a ticket from before the key's whole life would match "until the purged round rises". It has always risen by then. The first pass stores the tombstone on all three replicas
before any of them raises its replicated round, so a read that missed the tombstone had a lower one. That pass raises the purged round on all three before the second stores the pending form.

**Rejected.** Adding the ballot of such a proposal as a change gives it a new revision too. It was built first, but it leaves the old changes to `StoredAttempts`, and with the empty history it is not needed.

**Cost.** No format changed. A coordinator that looks for its attempt gets `UNCERTAIN` from the pending form, 250 ms before it would get that from the erased key. Nodes of 0.7.0 keep the bug until they are upgraded.

## Why 20,000 seeds missed it

| Needed | Why it was rare |
|---|---|
| One purge round overtakes another | A late pass is refused, unless the step *before* it was the late one. Every fault delayed all messages of a node or a lane, and then no other round succeeded either. |
| A proposal without a change, before the erasure | Only an abandoned promise causes one. |
| A client holds exactly the old revision, and uses it before the next change | The check was on the replies alone. |

The check `RESTORED_REVISION` removes the third condition: it fails as soon as a replica stores a proposal whose revision precedes an acknowledged write. The run kind `LATE_PURGES` provides the first two.

| With the code of 0.7.0 | Failed runs |
|---|---|
| `CONTENTION`, with the new check | 0 of 200 |
| `LATE_PURGES`, without it | 0 of 60 |
| `LATE_PURGES`, with it | 8 of 100 |

**Tests.** `ProposalPurgeTest.aRevisionFailsAfterAReadHasClosedAPromiseOnTheTombstoneOfALatePurge`, `KeyRevisionTest`, and the mutation `pending-erasure-keeps-history`, which random schedules catch.
