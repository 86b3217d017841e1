# W27: a deleted report replaces a restored one with the same event time

**Found by** a model tester of the report and job fixes, on real processes. **Open.** The fix of [W24](bug-L40-undated-records.md) caused it; no release has it.

**Symptom.** On a key with a far-future timestamp that was reset, with E 60 s ahead: `SETNEWER k E bad`, `DEL k`, `RESTOREREPORT k E good`, and the `SETNEWER` again. 166 and 174 of 200 keys held `bad`.

**Cause.** A report raises the key's date to its event time. So that hashes still decide between two reports of one event time, `SetNewerOperation.handleSuperseded` admits a report at the date if the found record has that event time.
A `DEL` of a report that is ahead leaves the same date, and the date record does not say which of the two stored it.

**No fix was built.** These were considered:

| Option | Problem |
|---|---|
| Comparing strictly again | The order of arrival would decide between two reports of one event time. |
| Raising the date to E + 1 at the restore | A new report at E + 1 would be acknowledged and ignored. |
| Giving the restored report the highest hash | Concurrent restores of different values would share one version, as in [W8](bug-W8-restored-version-collision.md). |

**The fix to try.** Add a bit below the date in the record's write id, set when the date comes from a `SET` or `DEL`, and admit a tie only if it is clear. At equal dates the set bit then wins on replicas.
That changes the format of the date record. `raiseDate` would have to carry the bit over, and `readWriteTimeMicros` shares the decoding.

**How to avoid it.** Restore the corrected value with an event time that is 1 ms later.

**Test.** `FutureTimestampTest.aDeletedReportReplacesNoRestoredOneWithTheSameEventTime` is expected to fail, at its last assertion.
