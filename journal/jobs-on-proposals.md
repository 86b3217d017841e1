# Imports and restores as proposals

## Problem

A store of a job can arrive at any time after the job has ended, and must then replace no later write ([ended-jobs.md](ended-jobs.md)). Release 0.6.0 had no atomic update, so it emulated one:
a hidden reservation per key, a durable fence per node, versions a few microseconds apart, reads before and after each store, and two more hidden records for the times of `restore --match`.
Over twenty files named `bug-*` here are fixes of that emulation, and the README still listed six ways in which it gave a wrong answer. Twelve tests of jobs were expected to fail.

## Decision

`JobUpdate` has the whole protocol, and `RecordImport` and `KeyReplacement` only say what to write.

1. A first update plans the write, changes nothing, and returns a ticket: the key's revision, a request id and the cluster time.
2. The command proves that it still runs, by a permit or by sending the ticket back.
3. A second update writes if the key still has that revision.

The job's end follows step 2, so every later write follows the read and changes the revision. No clock takes part. The revision is in `records/`, so it survives what the records survive.

If the revision has changed, the second update decides in the same call:

| The key shows | Outcome |
|---|---|
| The request id | An earlier attempt was applied; done |
| A blind write since the read that would have replaced the job's | Done. The job's write counts as made just before it. |
| A history or a purge that may hide the request id | [An error](bugs/bug-job-writes-a-key-twice.md), unless the job would now leave the key |
| Anything else | Plan again, and return a new ticket; an error after 500 |

The second row is needed because a blind write erases the change history. Without it, a resent write could replace the `SET` of a client that had already read the job's value. It also lets a job finish on a key that clients keep setting.
It compares timestamps, but only to choose between two outcomes that are both valid for a running job.

`restore --match` also proposes the unchanged state of every key that it leaves. That changes the revision and raises the version, so neither an ended job's write nor an `UNCERTAIN` write on an absent node appears later.
A late copy of such a proposal is harmless, so it needs no permit. An import does the same for a report that the key already holds.

## Options

These were decided by argument; only the chosen ones were built.

| Option | Why not |
|---|---|
| The request id check of the coordinator, as for a client | It records a failed condition as a change, so three jobs on one key can outdate each other's revisions forever (`importsOfOneKeyThatRunInLockstepEndOneAfterTheOther`). After a blind write it answers every resend with `UNCERTAIN`. |
| No request id; recognize the write by its value and time | An `APPEND` between two attempts hides it, and the resend would undo that. |
| Date the write when it is applied | The delayed write of a killed import would have a time after the import, which times that enclose the import miss. It has the time of its read instead. |
| Keep backdating by 3 s | It only kept a job's version below that of a concurrent `SET`. The floor is now apart from the version. Its removal ends the wait at the start of each job, and the 64 MiB read-ahead of [H77](bugs/bug-H77-import-stalls-live-export.md). |
| Let a late report below the planned floor count as no conflict | A blind report erases the history, so it could hide a later restore from an ended job. Only clocks would exclude that. |

## Backups

Format 2 stores each record's floor, event time and write times. It omits promises, placeholders and change histories, and its fingerprints ignore the promise, so a prepare does not make the next backup write a value again.

In 0.7.0, reading a backup needed no proposal. A node merges the range from one other voter, so it holds the higher version of a query quorum. An acknowledged write had the votes of two replicas, so every higher ballot was prepared after it and
descends from it or from a later blind write. An open promise hides nothing. The price is that a backup can hold the accept of an overlapping command that later lost.
That was [a bug](bugs/bug-backup-holds-a-refused-write.md), and each page is now compared with a second voter.

A whole restore moves each proposal's version down to the timestamp of its floor. Reports may arrive during the restore and merge by version alone, and the ballot would hide one that is above the floor.

## Times from before the upgrade

The job times and write times of 0.6.0 were hidden records, which level 5 drops. So `restore --match` refuses earlier times without `--accept-unknown-write-times`. That also covers whole restores by releases before 0.6.0 ([W35](bugs/bug-W35-times-miss-whole-restore.md)).
Two cases go beyond the time at which the cluster reached level 5:

- A `SET` above a future report counted as made at that report's time, so the bound is later by the limit on event times.
- A new cluster can be restored from an old backup. It knows only that backup's id, so it refuses a `--changed-after` before any backup that it was restored from.

## Measurements

Three nodes with `--memory 384m` and the command shared three cores of a busy machine, with only the C1 compiler. Each run used 100,000 new keys with values of 200 bytes, and read all of them back.
The releases alternated three times. The times include the start of the command and, in 0.6.0, up to 3 s of waiting. CPU is that of the three nodes.

| Job | 0.6.0, s | Proposals, s | 0.6.0, CPU s | Proposals, CPU s |
|---|---|---|---|---|
| `import` of values | 11.6, 11.8, 11.3 | 6.3, 6.9, 6.8 | 18.3, 19.8, 18.1 | 13.2, 15.0, 14.0 |
| `import` of reports | 10.9, 11.3, 10.6 | 6.2, 6.8, 7.4 | 23.5, 25.9, 22.4 | 12.6, 14.3, 14.5 |
| `restore --match`, every key changed | 17.2, 17.9, 20.5 | 11.2, 10.9, 11.9 | 27.9, 30.8, 36.2 | 20.0, 18.3, 20.6 |
| `restore --match`, no key changed | 7.1, 7.6, 7.7 | 9.7, 9.5, 8.8 | 6.2, 6.5, 8.0 | 18.4, 16.9, 16.2 |

An import stores about 15,000 keys/s instead of 9,000. A key that a restore leaves costs about 2.5 times the CPU, since it is now a proposal and was a read.

## Tests and mistakes

The twelve expected failures of jobs now pass, apart from the one on a `SET` from before the upgrade, which became a test of the flag's bound. The reproductions of 0.6.0's bugs in backups, restores and imports all still apply, and pass on real processes.
Seven mutations were each caught: no revision condition, no request id lookup, no rule for blind writes, the coordinator's request id check, no new revision for a key that is left, ballots in a whole restore, and no filter of hidden records.

- The first version kept the floor of a replaced future report with its hash. Another report of that millisecond could then replace the restored value, in 6 of 200 random schedules.
- The simulator ended the times of a restore exactly at the version of a `SET`, and required the next `SET` to stay. That one now has its own write time, which a slow clock makes earlier. The check now leaves the documented margin, and needs correct cluster time.
- Renaming a field of the nodes' JSON summary made the command of 0.6.0 take them for nodes of 0.5.0.

## Limits

- A key that changes between every read and write fails the job after 500 attempts, unless those changes are blind `SET`s or current reports.
- A resent write fails the job if eight or more proposals, or a `DEL` and its purge, may have come between its attempts. In 0.7.0 it [applied twice](bugs/bug-job-writes-a-key-twice.md).
- A restore rewrites every matching key, so the next backup does too.
- A running import of a report now replaces an earlier report that a client restores between its read and its write. 0.6.0 kept the client's if a `DEL` preceded it. Both orders are valid.

## The rules of 0.7.0

Once a restore, `abandon-restore` or `import` has ended, none of its writes replaces a later `SET`, `DEL`, restore or import, however long a node or a
message was delayed. For `restore --match` and `import`, that includes an end by a failure or a kill.

Those two read the revision of a key, prove that the command still runs, and then write only if the key still has that revision. Every later write changes it, so the argument [relies on no clock](jobs-on-proposals.md).
If a client writes the key between the read and the write:

| The client's write | Result |
|---|---|
| Is a `SET`, or a report that is later than the job's write | It stays, as if the job had written just before. On a key whose timestamp is in the future, the next row applies. |
| Is any other | The job reads the key again and decides anew. After 500 such attempts it names the key and exits with 1. |

A value without an event time counts as written when the job read its key, and ignores the reports up to then. A job writes a key once, also if it resends the write after a timeout, unless eight other writes or a purge of that key came between the attempts.

`import` and `restore --match` need release 0.7.0 on every node.
