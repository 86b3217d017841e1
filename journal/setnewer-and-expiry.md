# SETNEWER, expiry and SCAN on an ABD register

These three were decided by counterexample, not by measurement. `WriteOrderTest` and `CoordinatorTest` have a case for each rule.

## SETNEWER

"Keep the latest event" looks like compare-and-set, which needs consensus. But replicas already keep the highest version.
If the event time **is** the version's timestamp, a blind store is the whole operation. The write id is a hash of the
contents, so a retry has the same version, and cannot override a `SET` that came between the two attempts.

The cost is that the reply cannot say whether the report won, and that `SET` and `DEL` share a time axis with events.

The hard part was a report older than a tombstone that has been purged. Each replica refuses stores at or below its purge
floor, because it cannot tell them from messages that were delayed since before a `DEL`.

| Option | Outcome |
|---|---|
| Return an error for an absent key below the floor | Exact, but the first report of a new vehicle fails in any range that has ever purged a later tombstone. So does every backfill. |
| Lift the version above the floor and keep the event time in the write id | Two concurrent reports that see different floors are ordered by floor, so the older one can replace an acknowledged newer one. |
| Store it if all three owners have no record | Written, then removed before the first commit. It fails requests while one node is down, and it is still not exact: a copy of the tombstone can be in flight. |
| Query a quorum, then store under that query's horizon (chosen) | Exact for keys that were never deleted, and for reports later than the delete. The remaining case needed the next section. |

### A report after a purge

Two things went wrong with the chosen option. Once a `DEL` was purged, a duplicate report brought the vehicle back. And if one
replica had missed the erasure, its tombstone later removed that acknowledged report again, which is not linearizable.

A store cannot tell a deleted key from a new one without keeping something per key. So bounded space, working backfills and
no resurrection cannot all hold for the same key. Only the last option was built.

| Option | Outcome |
|---|---|
| Never purge | Exact and simplest, but keys that are used once, such as sessions with an expiry, leak a record each. |
| Keep all tombstones for a lateness window, and refuse an older report of an absent key | Exact and bounded. But a backfill fails in every range that ever purged anything, and each delete of any key costs space for days. |
| A filter of purged keys per range | It saturates under steady deletes, and then fails backfills at random keys. It also needs a disk and wire format. |
| Permanent tombstones for keys that have held a report (chosen) | The space is at most one empty record per vehicle that ever existed, and other keys cost what they did. A write inherits the mark, 16 bits of its write id, from the record that its query found, so no format changes. |

A key that never held a report is still forgotten, and its first report then counts as that of a new key. That had to
become atomic:

| Option | Why not |
|---|---|
| Accept the report only once all three replicas have erased the tombstone | A replica that dies in a round blocks backfills until it returns. |
| Let every report beat every tombstone below the floor | The floor also passes tombstones that no round has stored on all replicas, so a replica that missed the `DEL` would win. |
| Seal the tombstone in a second pass of the round (chosen) | It costs a second write per purged tombstone and 5 s, but uses only the existing messages. See `PurgeRound` and `MergeRule`. |

We also tried, on paper, to let a report that *loses* to an ordinary tombstone make that one permanent. It costs a lookup per
report, and a mark that reaches one replica during a round recreates the tombstone that outlives its erasure.

The first version stored tombstones again in the second pass even if it had found them sealed. With a sweep interval below
the floor delay, the three replicas then undid each other's erasures forever; random schedules found it in 2,000 seeds.

### A write that is concurrent with the first report

A write took the mark from its query, so one that raced with the first report lost it (finding 14 of the [audit](promise-audit.md)).

| Option | Outcome |
|---|---|
| The coordinator stores again if a replica says that it replaced a report | Not exact: the coordinator can die in between, and repair merges the two records without any coordinator. |
| Every report beats every unmarked record | Simplest, but a late first report would undo a `SET`, against the released rules. |
| A marker record under a hidden key | A second namespace for scans, exports and purges to know. |
| The winner of a merge inherits the mark (chosen) | The mark is the lowest bit of the write id, so no version lies between the two forms of a write, and 0.2.0 orders them correctly. `VersionedValueTest` checks that merges still commute. |

Both objections on paper had an answer. A replica refuses to seal a tombstone that it knows as permanent, so no other erases it. And
only a `SET` or `DEL` needs the extra lookup, and only in tables that have ever held a report history. A write whose version is above
all others had skipped that lookup. Writes of earlier releases have no free bit, and cannot be marked.

### Repeating a report with a relative expiry

The version hashed the absolute expiry, so each repeat was another report and won half of the time.

| Option | Outcome |
|---|---|
| Count the time from the event time | Trivially idempotent, but a late report would expire early or at once, unlike in the released version. |
| Put the inverted arrival time into the write id | No change to merging. But a repeat through a slow clock beats the expiry's tombstone, and only 21 bits remain for the hash. |
| Hash the relative time, and let the earliest expiry win within a version (chosen) | The expiry's tombstone beats every repeat, whatever the clocks say. Two places that took equal versions for equal records, the known version of a query and the repair fingerprint, now mix in the expiry. |

### Import

`SET` after a failed `SETNEWER` would lose the event time, and could overwrite a report that arrives between the two.
`RESTOREREPORT` stores the record one microsecond above the tombstone instead, with the event time in its write id.

## Expiry

If each replica compared the expiry with its own clock, a key could be absent through one node and present through the
next. So only the coordinator decides, and it stores a tombstone **of the same version** on a quorum before it answers. A
tombstone under a new version would be wrong: it could overwrite a concurrent `SET` that the read never saw.

`EXPIRE` and `PERSIST` would have to rewrite a value that another client may be replacing, so they are refused.

## SCAN

A cursor that names a node and a position breaks when a range moves. A token means the same everywhere, and fits the 64
bits that clients expect. Each range is read from a query quorum under the same descriptor rule as a key, so the argument
that a read misses no write carries over unchanged. A page never ends between two keys with the same token, since the
cursor could not resume there.
