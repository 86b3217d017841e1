# L71 and L72: a write under clocks that were behind admitted old reports

**Found by** a model tester of the core, on real processes. The fix of [K11](bug-K11-future-timestamp.md) caused both; no release has them.

**Symptom.** The clocks of two racks were over 5 minutes behind, and a key with a current report was set or deleted. L72: the repetition of a replaced report then revived 100 of 100 keys.
L71: after the correction, an `import` or `RESTOREREPORT` of an old report replaced 100 of 100 values.

**Cause.** Under such clocks a valid timestamp looks far in the future, so the write reset the key, with the wrong time for its date. `import` and `RESTOREREPORT` used that date even once the timestamp was no longer far.

**Fix.** No node can tell a step back from a correction, so that part of K11's fix is undone: on a key with a report history, a `SET` or `DEL` above an undated record stays undated, and reports keep getting `ERR`.
Such a key needs `DEL` and `RESTOREREPORT`, as in 0.5.0, and then stays reset. `import` and `RESTOREREPORT` compare with the timestamp of a dated write unless that is far, as `SETNEWER` does.

**What remains.** While the clocks are behind, a key that holds a restored report equals one that was reset. It admits a report that is later than the restored event time, as in 0.5.0, and after a `SET` or `DEL` one that is later than the wrong time.
So does a key without a report history after a `SET` or `DEL`, since after a purge under wrong clocks every new key depends on that date. An `import` of a value or a `restore --match` resets a key too.

**Cost.** A key with reports needs two commands for its reset instead of one. Until then its `SET`s and `DEL`s take one more round trip. A refused report can give a key its report history.
In the last 5 minutes of a wrong timestamp, and afterwards, `import` and `RESTOREREPORT` leave a `SET` unless their event time is after that timestamp.

**Tests.** In `FutureTimestampTest`, `aReplacedReportUndoesNoDeleteWhileAllClocksAreBehind` and `anOldReportReplacesNoSetFromWhileAllClocksWereBehind` failed before the fix. `aDeletedReportReplacesNoRestoredOneWhileAllClocksAreBehind` is expected to fail.
The cases that reset a key with reports by a `SET` or `DEL` now send the two commands first, and assert what they did before.
