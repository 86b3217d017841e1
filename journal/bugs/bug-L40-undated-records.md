# L40, L42 and W24: a node that had missed wrong clocks let a repeated report undo a DEL

**Found by** a model tester of the version and time fixes, on real processes. The first fix for [K11](bug-K11-future-timestamp.md) caused it; no release has it.

**Symptom.** One node was stopped for 6 s, while two racks' clocks were 2 h ahead and keys were deleted. Through that node, a repetition of an earlier report then replaced 200 of 200 writes.
The same tester saw (L42) an earlier report replace a `SET` that had been restored into a standby cluster.

**Cause.** A record with a future timestamp and no true date counted as written before the coordinator's time had last become stable. No node can know that instant: it can miss the wrong clocks, the record can come from another cluster, and
clocks that step back look like a correction. [L34](bug-L34-delayed-report-replaces-later-write.md) had the same root.

**Fix.** That rule is removed. A report passes a future timestamp only if the record has a date: in its version, or in a date record that was stored for that very write. Either is cluster time at a write that was not itself ahead.
For any other such record, `SETNEWER` fails with `ERR` and names the reset. 0.5.0 answered `OK` and dropped the report, so no case is worse than there, and none loses an acknowledged report.

| Rejected | Reason |
|---|---|
| Taking the latest instant of stability among the peers | The nodes that saw the wrong clocks may be gone, and it helps neither a restored record nor a step back. |
| Dating the record when a report first finds it | Under clocks that are behind, that date is wrong and an old report replaces a later write. |
| `UNCERTAIN` or `NOTREADY` in place of `ERR` | Clients retry those, and a sender that keeps its order would stop for good. |

**Cost.** A key that was written under the wrong clocks no longer recovers by itself; it needs a `SET` or `DEL`. A repeated old report of it also gets `ERR`. With correct clocks, only a report from when the limit was above its present value and its default causes the error. If the future record was never acknowledged and its only replica is lost,
a report that got this error can take effect.

**W24,** from the same tester: on a key that had been reset, a `DEL` went above a concurrent report with a later event time, and a repetition of that report then revived 288 of 289 keys.
A report at a future timestamp now raises the key's date to its event time before it is acknowledged, so the `DEL` counts as having followed it. That costs such a report a fifth round trip, and the key a permanent date record.
Letting the `DEL` share the report's timestamp was rejected, since a concurrent `restore --match` would then replace it.

**Tests.** In `FutureTimestampTest`, `aNodeThatHasMissedTheWrongClocksUndoesNoDelete` and `anOldReportReplacesNoLaterOneWhileAllClocksAreBehind` lost their write before the fix.
`aDateSaysNothingAboutAWriteUnderTheNextWrongClocks` guards the new rule. L42 was checked only on real processes.
`aRepeatedReportChangesNothingAfterAConcurrentDelete` failed before the fix of W24. The cases that expected a recovery without a reset now expect the error, and then reset the key.
