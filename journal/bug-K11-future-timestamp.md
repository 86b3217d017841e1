# K11: a timestamp far in the future hid every report

**Found by** the developers, who had documented it with a manual reset. **Partly fixed.**

**Symptom.** After two racks' clocks had been ahead, `SETNEWER` answered `OK` and was ignored until the stored time. `DEL` did not help, and each `SET` or `DEL` undid the manual reset.

**Cause.** Versions only rise, so every later write inherited the timestamp and lost its true time. Without that time, letting a report win could undo a later `DEL`.

**Fix.** Two rules, both from feature level 4, for keys with a report history:

- A `SET` or `DEL` whose timestamp is beyond the limit on event times is *dated*: its version has the form of a restored report, with cluster time for the event time and a reserved hash. Reports share its timestamp, and the times decide.
- Any other such record was therefore written before cluster time last became stable. A report whose event time is after that instant is provably later, and goes above the record. The key is dated from then on.

Neither needs a query: the reply that supersedes a report names the version.

**What remains,** and why:

| Case | Reason |
|---|---|
| A key without a report history, or a job's value without an event time | Dating every write would make all tombstones of a range permanent after one purge under wrong clocks. Without a date, the record may be recent. A reset now lasts. |
| A report observed before the coordinator's time became stable | It may precede the record. The next report takes effect. |
| The last 5 minutes before the old timestamp, and a future report within the limit that `restore --match` replaced | Such a timestamp cannot be told from that of a valid report, whose duplicates must stay ignored after a `DEL`. |

**Rejected.** Rewriting the record with the time at which it was first seen would reorder it against a concurrent `SET`. An error in place of `OK` is honest, but stores no report either.

**Cost.** Reports of such a key take three round trips. A node whose `--max-event-time-lead-ms` is lower than another's takes that one's furthest reports for such records.

**Tests.** Six cases of `FutureTimestampTest` failed before the fix. `theFirstReportOfAKeyTakesEffect` is expected to fail.
