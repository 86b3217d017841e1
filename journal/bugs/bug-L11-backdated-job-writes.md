# L11: the writes of an import or restore were backdated

Found by a model tester of backups. It is also rows K5 and K6 of the known bugs.

## How it showed

A year-old report replaced an imported value. An imported report two minutes ahead lost to one a minute ahead. `restore --match` with times
that enclosed a wrong import changed nothing. A second import of one file left other values than the first.

## Cause

0.5.0 gave a job's write the lowest possible version, so that a delayed store of an ended job loses to a later `SET` without any clock
([ended-jobs.md](../ended-jobs.md)). But that version is also the write's time.

## Fix

A job stores at the write's due time: its event time, or else cluster time minus 3 s. The command waits 3 s first. A later `SET` or `DEL` must
exceed that version whatever its clock says, so it has to see the reservation.

Each node has a durable `ReservationFence`. Before a job reserves a timestamp that is 3 microseconds or more above the key's record, it raises the fence to that on a store quorum of the key.
Query replies carry the fence, and the receiver of a transfer persists that of its source, so every later query quorum reports it. A `SET` or `DEL` whose timestamp would not exceed the fence
reads the reservations of its key, and goes above them. The fence is only that trigger: it dates no write, so it may be too high, and one per node serves for all ranges.

| Event | Result |
|---|---|
| A fence update is lost, late or repeated | It is retried like a store, and the fence only rises. No permit is requested without a quorum. |
| A replica restarts | It acknowledged only a durable fence. |
| A move overlaps the update | The store quorum includes the pending node, or the source replied before its state changed, and so before the last description. |
| `recover` follows the loss of two racks | The copies inherit the fence of the third. If that missed an update, it is lost like the writes that it missed. |
| `recover` follows the loss of their metadata | Their fences [start beyond the limit on event times](bug-L58-bounds-after-lost-metadata.md). |
| A member runs 0.5.0 or 0.4.0 | Jobs wait for level 4. Until then every fence is 0, which is not encoded. |

Two earlier fixes had the key's own record *announce* the reservation. The first did so with the new value, which was [wrong](bug-L18-job-value-stored-twice.md). The second stored the present contents again
under a marked write id. A `SET` that overlapped the job could replace that mark unseen, and a step back of cluster time then let the ended job win, which 0.5.0 did not. It also left a permanent tombstone
if an import of a future report was killed, and cost every `SET` of a key with reports a round trip.

| Option | Verdict |
|---|---|
| Cluster time alone | Fails `EndedJobTest` when time steps back. |
| A fence that every `SET` exceeds | A future event time, or a job under wrong clocks, would date every `SET` of the range. |
| A fence that follows from the stored reservations | A range boundary can separate a key from its reservation, which only shares its hash slot. |
| Raising the replicated round as that fence | Wrong without all three replicas: a wiped replica forgets its promise, and a delayed store passes the purge fence. |
| The import waits for a future event time | Up to the configured lead, which may be years. |
| Every `SET` reads the reservations | Three reads instead of one for all clients. |

## Cost

A value without an event time takes a fence update and three stores, and an import rewrites an equal value. A command takes at least 3 s, and each node writes its fence about once per second.
While a node's fence is in the future, a `SET` or `DEL` of its keys takes three round trips instead of two. A job under clocks that are far ahead leaves that cost until cluster time has caught up.
A batch of query replies grows by 8 bytes once the node has a fence.

## Tests

`EndedJobTest`: `aValueRejectsTheReportsFromBeforeItsJob`, `aReportKeepsItsEventTime`, `theTimesOfARestoreFindTheValueOfAnImport`, and the cases in which
cluster time steps back, also after an overlapping `SET`, a restart of all replicas, or their moves. The simulated `RestoreClient` now writes during jobs, and sends a report between a job and a `SET`. `ENDED_RESTORE` is unchanged.

**Since 0.7.0.** Jobs are [proposals](../jobs-on-proposals.md), whose floor and write time are apart from their version. The backdating and the reservations are deleted.
