# SETNEWER, expiry and SCAN on an ABD register

These three were decided by counterexample, not by measurement. `CoordinatorTest` has a case for each rule.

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
| Query a quorum, then store under that query's horizon (chosen) | Exact for keys that were never deleted, and for reports later than the delete. The remaining case is documented as unspecified. |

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
