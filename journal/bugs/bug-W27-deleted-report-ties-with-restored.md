# W27: a deleted report replaces a restored one with the same event time

**Found by** a model tester of the report and job fixes, on real processes. The fix of [W24](bug-L40-undated-records.md) caused it; no release has it.

**Symptom.** On a key with a far-future timestamp that was reset, with E 60 s ahead: `SETNEWER k E bad`, `DEL k`, `RESTOREREPORT k E good`, and the `SETNEWER` again. 166 and 174 of 200 keys held `bad`.

**Cause.** A report raises the key's date to its event time. So that hashes still decide between two reports of one event time, `SETNEWER` admitted a report at the date if the found record had that event time.
A `DEL` of a report that is ahead leaves the same date, and the date record did not say which of the two stored it.

**Fix.** The date record has a bit below the date. Only a `SETNEWER` leaves it clear, and only then is a tie admitted. A restore or a job sets it before it replaces the record, and at equal dates the set bit wins on replicas.
That changes the format of date and write-time records, which no release has. It adds no message.

**Rejected.**

| Option | Reason |
|---|---|
| Comparing strictly again | The order of arrival would decide between two reports of one event time. |
| Raising the date to E + 1 at the restore | A new report at E + 1 would be acknowledged and ignored. |
| Giving the restored report the highest hash | Concurrent restores of different values would share one version, as in [W8](bug-W8-restored-version-collision.md). |

**Test.** `FutureTimestampTest.aDeletedReportReplacesNoRestoredOneWithTheSameEventTime` failed before the fix.
