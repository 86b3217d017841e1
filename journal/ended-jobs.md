# Writes of a job that has ended

This is the design of releases 0.5.0 and 0.6.0. [Proposals](jobs-on-proposals.md) have replaced the reservations.

## Problem

In 0.4.0, a node that was paused during `restore --match` went on with its batch after the command had ended, and 23-350 of 30,000 keys
reverted. `import` had the same fault. A store can wait in a paused coordinator, in a socket, or on the disk of the one replica that it reached.
No replica can refuse it in the last case, because repair spreads it like any record. So its version must lose to every later write.

## Options

| Option | Verdict |
|---|---|
| A deadline or a lease per batch | Wrong: a node can pause after the check, also with its clocks. |
| A job epoch, which replicas persist and refuse once the job has ended | Wrong: a replica that missed the end stores the record, and a killed command ends no epoch. |
| A version just above the record that was read, a permit from the command, and a second store to break ties | Built first. It passed all but one of 84,000 seeds, and was wrong in the ways below. |
| The first store announces the version of the second | Wrong: a `SETNEWER` needs no query, and replaces the announcement. |
| One fence per cluster or range, which each job raises | Correct, but not built. Later jobs must write every key above it, and those keys then ignore reports up to that time, without any fault. |
| A permanent fence record per key | Correct, but an import would double the number of records for good. |
| A reservation per key, which is closed and purged | Built (`JobWriter`). It needs no wire or disk format, and no change to replicas, repair or moves. |

The first scheme assumed that a later job derives a higher version from what it reads. `EndedJobTest` and `ImportTest` have these counterexamples:

| Case | Why the ended job won |
|---|---|
| Seed 26726 | For an absent key, each job started from the purged round that it saw, and the rounds differed. |
| A first report with an old event time came between the jobs | The key's timestamp fell below that round. |
| The later restore found the key unchanged | It wrote nothing. We had not noticed this case, which is the likeliest: the wrong backup, a kill, and then the right one. |
| An import and another job read the same record | A hash broke the tie. |
| `import` of a future report; cluster time stepped back | Its version was the event time, or 3 s before its start. |
| `RESTOREREPORT`, or a report of a key that was reset | It shared the timestamp of the restored record, below the job's. |

## Argument

A job stores a key at timestamp `v` only after a permit. The command sent that while it ran, and after these two were on a quorum: the record that
was read, with timestamp `t`, and a reservation at `v`. `v` is the highest of four bounds, or one more to avoid a whole millisecond:

| Bound | Why a `SET` or `DEL` after the job's end exceeds it |
|---|---|
| `t + 1` | It finds that record or a later one, and adds 3. |
| The purged round + 1, for a plain value of an absent key | Every replica's replicated round has reached it, and the write adds 3 to that. |
| An open reservation | By induction, since that is an earlier `v`. A job therefore only reaches it, and then reads and writes again. |
| The event time of a report, at most 3 s before cluster time | It takes cluster time, by which reports and `SET` are ordered in any case. |

If the tombstone of that `DEL` has been purged, the purge fence refuses the store, which carries the round of its read.

A later job reads the reservations, and then the key. If one is open at or above the key, the job writes until it has stored above it. If it is closed, the closer had
stored the key at `v` or higher, so the later job's write is above `v`. It skips a key that has the right value, unless two concurrent jobs may have tied there. Plain values cannot,
because they are ordered like their reservations; a record with a report history that a job wrote is written again.

A closed reservation hides a new one with a lower timestamp. That is harmless while the key's timestamps only rise. They fall once, if a first report follows a purge, so
versions with a report history have a reservation of their own.

A `SETNEWER` has no query, so it cannot see a reservation. It beats a delayed store exactly if it would have beaten a prompt one, which is what ordering by event time promises.
No fixed order does more: a restored report must reject earlier ones, so its version is above theirs whenever it arrives. Reports that share the timestamp of a
restored record do read the reservations.

### Abandoned restores

Loads keep the backup's versions, so they cannot be fenced by a version. Instead, `abandon-restore` needs every node: all stop their loads, then each merges its
unloaded ranges from both other replicas, and only then do they serve. A load starts only after a permit, so a delayed request starts none.

## Costs

A changed key takes three reads and three stores, and an unchanged one three reads. Importing 500,000 values of 300 bytes into three nodes on one
machine of 8 cores took 14 s, and as reports 17 s (one run), where 0.4.0 takes 8-9 and 4-6 s. At first it took 39 and 44 s: a reservation has the timestamp of its key, so its
tombstone looked overdue, and storage slowed all writes until the purges had caught up. Sweeps now leave reservations out of that measure.

An imported value no longer has the time of the import, since only a clock could
prove that below later writes. A report with a future event time is ordered at the present, and `import` waits up to 4 s for one that is fresh.

## Evidence

Only a pause in the right millisecond exposed the first scheme. The simulated command now also delays a third of its permits by up to 8 s, chains up to four jobs per key, and
runs in every second seed. With that, the first scheme failed `ENDED_RESTORE` in 10 of the first 101 seeds, and 20 of the directed tests. Reservations failed it in none of seeds 1 to 28,000,
which read 545,000 times after a job. On commit 251cc7fb, seeds 30,001 to 44,000 failed no check.

Those seeds found one defect in the new code: a later step of `IMPORTRECORD` could wait behind a request with a later deadline, and answer late. Each step now has a timer (`JobCall`).

## The command of `import`

`IMPORTRECORD key reservation value event_time_ms expires_at_ms` takes -1 for no time, and an empty `reservation` at first. It answers 1 if the key now holds the record, 0 if it keeps a later
value, or a reservation with which the client repeats the command.
