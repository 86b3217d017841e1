# W38: overlapping writes of a key with a far-future timestamp lowered its date

**Found by** a model tester of the core, on real processes. The fix of [K11](bug-K11-future-timestamp.md) caused it; no release has it.

**Symptom.** A slow `SET` overlapped a later `DEL` of a key that had been reset. A report from before that `DEL` then took effect.

**Cause.** Dated writes spread their timestamps at random, so the one with the earlier date could win. Its version was the only place of the date.

**Fix.** Before it is acknowledged, a dated write raises the key's *minimum date*: a permanent hidden tombstone whose timestamp is the date, so that replicas keep the latest. Reports read it beside the date record.
It is stored after the write, so a refused write drops no report. A late or repeated store of it changes nothing.

**Rejected.** Without the spread, dates would order two writes that found the same record, but not two that found different ones, and writes of one millisecond would share a version.

**What remains.** A third write, a report, can read the dates between the two stores, as in [L63](bug-L62-L63-report-beside-future-purge.md).

**Cost.** A `SET` or `DEL` of such a key takes one more round trip, and the key keeps one more hidden record.

**Test.** `FutureTimestampTest.aSlowSetAdmitsNoReportFromBeforeAConcurrentDelete` failed before the fix.
