# Purging tombstones by rounds of all three replicas

The journal's *horizon* and *floor* are now `replicatedRound` and `purgedRound` in the code.

## Problem

A tombstone does two jobs. It beats older values that are still about, and it makes the next write choose a higher
version. "All three replicas have it" is necessary before erasing it, but not sufficient:

1. A store, a write-back or a chunk with the old value may be delayed for any length of time.
2. The old value may be on a restored disk, or in a former owner's leftover copy.
3. The three replicas do not erase at the same instant. A write that finds the key absent on two, from a coordinator with
   a slow clock, would lose to the tombstone on the third.

## Options

None of the discarded options was built; each fell to a counterexample on paper.

| Option | Why not |
|---|---|
| A grace period | Unsafe by construction after an outage or delay longer than the period. |
| Never purge | Safe, but expiring keys would fill the disk. |
| Close a timestamp: refuse new writes below it, reconcile fully, then drop every tombstone below it in compaction | Needs no key lists, but the set of old records is not closed. `SETNEWER` writes old timestamps on purpose, and a leftover copy can bring in a never-acknowledged tombstone after the others were declared complete: two replicas then purge it, and the third revives the value. |
| Rounds over an explicit list, with a horizon and a floor per range | Chosen, after the four corrections below. |

## Corrections to the first sketch

The sketch had two steps (raise the horizon, then the floor), and stores that carry the highest horizon of their query.

1. **The highest horizon is the wrong one.** One reply of a read is early and has the old value at horizon 0; the other is
   late, finds the key purged, and has horizon h. The write-back would carry h and be admitted. A store now carries the
   horizon of a reply that held the stored version.
2. **Two steps are too few.** An aborted round raises only C's horizon to 100. C is replaced, and the new trio purges in
   round 50. C's leftover copy now claims a horizon above that floor and still has the old value. A *promise* step comes
   first, so a horizon of 100 anywhere implies that all three refuse every later round up to 100.
3. **A pending node takes stores before its first chunk.** With no floor it would accept the late store, and erasing its
   copy once the floor arrives would lose writes that it acknowledged. It now fetches the floor before it becomes pending.
4. **An unfinished copy must not outrank a backup.** A half-filled copy has the new floor. In a recovery from old backups it
   would have refused all their records, or caused them to be erased as outdated. Such a copy is marked partial.

An outdated copy is erased whole, not key by key. Dropping only the keys that one source lacks would depend on the order in
which two witnesses are merged, and could drop a write that only the other witness holds.

Expired values are turned into tombstones by the slowest of the three clocks. By the local clock, one machine whose date is
wrong would delete every expiring key of its ranges in the background.

## What the reasoning missed

Queries need the fence too: see the `GET` row of [bugs-repair.md](bugs/bugs-repair.md). Random schedules found it after about 2,800
seeds, with both delays near zero.

## Do the tests notice a broken rule?

We broke 14 rules of purging and of cursors, one at a time, in a scratch copy.

| Broken rule | Caught by |
|---|---|
| A store ignores the floor; a write ignores the horizon; a pending node has no floor | `DeletedKeyScenariosTest` |
| A chunk ignores the floor; an outdated copy is kept; a round ignores descriptors | `PurgeRoundTest` |
| Cursors survive an erasure, or corruption; catch-up reads the lagging buffer | `CatchUpTest` |
| Chunks are not validated | `SnapshotTransferTest` |
| Step 1 stores no tombstones; bounds are not persisted; bounds are not inherited | Only random schedules, within 40 seeds each. We then added directed tests. |
| A write-back carries the highest horizon | Nothing, in 600 seeds. We added a scenario for that interleaving, but did not rerun the broken rule against it. |

Losing the bounds does not merely revive keys: it lost acknowledged writes, because a current copy then looks outdated and is
erased.

## Hazards and their protections

These are the rules of 0.5.0. The steps are those of [the manual](../docs/repair.md#purging-tombstones): they raise the promise, the replicated round and, 250 ms later, the purged round. Their second pass
stores the tombstones as **pending erasure**. Each rack sweeps a third of the ring every 15 s, with four rounds at a time, and the rest once a minute.

A replica takes a step only while it votes under the same descriptor as the other two, with no pending node and no claim. So
tombstones stay for as long as a replica is down or a range is moving. The delays only spare requests in progress a
refusal; safety does not depend on them.

| Hazard | Protection |
|---|---|
| A delayed store, write-back or chunk with the old value | It was read before step 2, so the purged round refuses it. |
| A repair reply with a live record is refused in the same way | The pull fails before its cursor moves, and the next one fetches the record again. |
| A read whose two replies come from before and after the purge | The earlier reply's replicated round is below the later one's purged round, so it is asked again. |
| A write from a slow clock while one replica still has the tombstone | Its timestamp exceeds the replicated round. |
| A first report with an old event time while one replica still has the tombstone | That copy is pending erasure, so the report wins. |
| A `SET` or `DEL` whose query missed a concurrent first report | Every replica that receives both, in either order, marks the write's version. Later writes inherit the mark, and it makes a tombstone permanent. |
| That report history reaches one replica during a round | That replica refuses to prepare the erasure, so none erases the tombstone. Repair then spreads the history. |
| A late step, store or repair reply with a tombstone pending erasure, after a restore | That tombstone replaces and erases no other write. |
| A new owner | It takes over the purged round before it accepts stores, and the other bounds when its transfer completes. |
| An old disk, or a former owner's leftover copy | Its replicated round is below the others' purged round. They take none of its old records, and it erases its copy of the range before it merges theirs. |
| A copy that lost its metadata, and with it its rounds | It sends no records to continuous repair. A takeover erases it, and only `recover` merges it. |
