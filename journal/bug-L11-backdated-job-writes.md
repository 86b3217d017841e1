# L11: the writes of an import or restore were backdated

Found by a model tester of backups. It is also rows K5 and K6 of the known bugs.

## How it showed

A year-old report replaced an imported value. An imported report two minutes ahead lost to one a minute ahead. `restore --match` with times
that enclosed a wrong import changed nothing. A second import of one file left other values than the first.

## Cause

0.5.0 gave a job's write the lowest possible version, so that a delayed store of an ended job loses to a later `SET` without any clock
([ended-jobs.md](ended-jobs.md)). But that version is also the write's time.

## Fix

A job stores at the write's due time: its event time, or else cluster time minus 3 s. The command waits 3 s first. A later `SET` or `DEL` must
exceed that version whatever its clock says, so it has to see the reservation. It reads the reservations if either vote of its query
*announces* them, which a record does if it has a report history or is a job's value (eight set bits in the write id).

A job first makes the key announce, by storing its present contents again at the same timestamp with such a write id (`Announcements`). That changes no answer, and so needs
no permit. An absent key gets a tombstone that counts as having just expired, and a purge round now reaches the expiry of what it erases. Before a future report, the
announcement is a report history. The first version of this fix announced with the new value, which was [wrong](bug-L18-job-value-stored-twice.md).

The earlier journal rejected an announcement because a `SETNEWER` replaces it without a query. A report history is inherited by every later record,
so it announces too, and that case is closed.

One case still rests on the clock. A `SET` that overlaps the job's write of a key without reports can replace the announcement without having seen the reservation.
If the job's store is then delayed past its end, and cluster time is over 3 s behind the job's when that `SET` and a further one choose their versions, the job wins.
That needs wrong clocks in two racks. Coordinators of 0.5.0 read no reservation, so jobs wait for level 4.

| Option | Verdict |
|---|---|
| Cluster time alone | Fails `EndedJobTest` when time steps back. |
| A fence per range | It would close the last case, but needs a new field in every query reply, snapshot and stored range. It cannot hold a future event time, which would date every `SET` of the range. Not built. |
| Raising the replicated round as that fence | Wrong without all three replicas: a wiped replica forgets its promise, and a delayed store passes the purge fence. |
| The import waits for a future event time | Up to the configured lead, which may be years. |
| Every `SET` reads the reservations | Three reads instead of one for all clients. |

## Cost

A value without an event time takes four stores instead of three, and an import rewrites an equal value. A command takes at least 3 s.
A `SET` or `DEL` of a key with a report history, and the first one after a job's write, takes three round trips instead of two.

## Tests

`EndedJobTest`: `aValueRejectsTheReportsFromBeforeItsJob`, `aReportKeepsItsEventTime`, `theTimesOfARestoreFindTheValueOfAnImport`, and the cases in which
cluster time steps back. The simulated `RestoreClient` now writes during jobs, and sends a report between a job and a `SET`. `ENDED_RESTORE` is unchanged.
