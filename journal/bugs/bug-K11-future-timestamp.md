# K11: a timestamp far in the future hid every report

**Found by** the developers, who had documented it with a manual reset. **Such reports now get an error, and a reset lasts. Late reports after the timestamp remain.**

**Symptom.** After two racks' clocks had been ahead, `SETNEWER` answered `OK` and was ignored until the stored time. `DEL` did not help, and each `SET` or `DEL` undid the manual reset.

**Cause.** Versions only rise, so every later write inherited the timestamp and lost its true time. Without that time, letting a report win could undo a later `DEL`.

**Fix.** Three rules, the first two from feature level 4:

- On a key with a report history, a `SET` or `DEL` whose timestamp is beyond the limit on event times is *dated*: its version has the form of a restored report, with cluster time for the event time and a reserved hash.
  If the replaced record has no date, [neither has the write](bug-L71-L72-writes-under-clocks-that-are-behind.md), so only a restore or an import resets such a key.
- Any other write at such a timestamp first stores its time in a hidden record, the [date](bug-W20-restore-on-future-timestamp.md) of the key. Without a report history that record is purged like the key's own tombstone.
- A report that is later than the date goes above the record. Later reports share its timestamp, and event times decide. If the record has no date, the report gets `ERR`. Guessing a date [lost writes](bug-L40-undated-records.md).

The reply that supersedes a report names the version, so other keys pay nothing. The first version of this fix covered only keys with a report history, and missed the case in which a purge makes the report query first.

A model tester of clients and requests found independently (L38) that one purge under the wrong clocks spreads the timestamp to keys that are first used after the correction. The dates cover those too.

**The last 5 minutes** before the timestamp were at first left out, since a `DEL` of a valid report that is 4 minutes ahead leaves the same timestamp. A report now gets `ERR` there if the timestamp is over 4 s ahead and provably wrong:

| Record | Why no valid report explains it |
|---|---|
| It has no report history of its own | It replaced no report. |
| It is a dated write, or the key has a date at that timestamp | Only wrong timestamps get dates. |
| It is a `SET` or `DEL` without a write-time record | Its writer took the timestamp for the present. |

A write above such a record, or above a purge round that is ahead, would lose that evidence, so it first stores a date. The rule changes only replies and hidden records, never the key's version, so a wrong verdict costs an `ERR` for
a report that would have been ignored. Letting the report pass instead would expose every `DEL` of a future report to the [races](bug-L62-L63-report-beside-future-purge.md) of far timestamps.
An out-of-order report that another report supersedes reads nothing. One that a `SET` or `DEL` over 4 s ahead supersedes takes up to two more round trips, and so does the next write of that key.

**What remains,** and why:

| Case | Reason |
|---|---|
| A report that is earlier than the timestamp, and arrives from 4 s before it on | Clocks that are correct may differ by that much. Afterwards a write under wrong clocks has exactly the records of a correct write at that time. Reset keys do differ, but every ignored report of every key would have to read a date to find them. |
| A future report within the limit that `restore --match` replaced, or that was accepted under the wrong clocks | It is a valid report, whose duplicates must stay ignored. |
| A `SET` that fails between its two stores | Its date stays, so a first report from before that attempt is ignored. |

**Rejected.**

| Option | Reason |
|---|---|
| A dated version for keys without reports | One purge under wrong clocks would make all later tombstones of its range permanent. |
| The date in the 46 free bits of a plain write id | It leaves too few bits to keep concurrent writes apart, or wraps within days. |
| Rewriting the record with the time at which it was first seen | It would be reordered against a concurrent `SET`. |

**Cost.** A report of such a key takes five round trips. A `SET` or `DEL` without a report history takes three, and two records. After a purge under wrong clocks that applies to every write of the range, until the time of that purge.
On three processes on a busy 32-vCPU host, in the last three of four runs of 1,000 serial requests each, the median `SET` took 2.5-3.4 ms instead of 1.5-1.9 ms, and the median report 2.1-2.7 ms instead of 1.2-1.6 ms, before [W24](bug-L40-undated-records.md) added the fifth.

**Tests.** The cases of `FutureTimestampTest`, except those that guard a valid `DEL` and one that overlaps random requests, each failed before its part of the fix. `aLateReportTakesEffectAfterTheFutureTimestamp` is expected to fail.
