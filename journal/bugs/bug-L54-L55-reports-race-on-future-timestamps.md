# L54 and L55: reports that overlapped other writes of a key with a far-future timestamp

**Found by** a model tester of the version and time fixes, by reading, and by a model's review of that lead. The simulator confirmed each. The fixes of [K11](bug-K11-future-timestamp.md) caused them; no release has them.

| Symptom | Cause | Fix |
|---|---|---|
| L54: a late `SETNEWER` replaced the value of a concurrent `import` or `restore --match`, although its event time was before the job. | It read the key's date, and then went above the reservations. The job had raised the date and reserved in between. | It reads the reservations first. A job raises the date before it reserves, so whoever sees the reservation sees that date. |
| L54: a `RESTOREREPORT` that had found a tombstone replaced a later `SET` and the job's value above that. | It went above a reservation that was made after its query. | It reads the reservations, and queries again, as a job does. |
| L55: a report got `OK`, but the key kept one with an earlier event time. | A concurrent `DEL` and that earlier report had moved to a higher timestamp, and the first report counted its superseded store as ignored. | If a report with an earlier event time supersedes it, it is ordered again, exactly like a repetition by the client. |

**Cost.** Only on such keys: a report that is ignored or refused takes three round trips instead of two, and a `RESTOREREPORT` one more.

**Tests.** In `FutureTimestampTest`, `aLateReportReplacesNoValueOfAConcurrentJob` (for `SETNEWER`), `aRestoreThatFoundATombstoneReplacesNoLaterValueOfAJob` and `aSlowReportReplacesAnEarlierOneThatFollowsAConcurrentDelete` failed before their fixes.

The same tester suspected that a reset does not work beside 0.5.0. A `SET` or `DEL` alone does not, because dates wait for feature level 4, but reports then keep getting `ERR`. `DEL` and `RESTOREREPORT`, which that error names, work as in 0.5.0.
`duringAnUpgradeARestoreResetsTheKeyAndOtherWritesLeaveTheRefusal` shows both.
