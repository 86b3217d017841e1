# W37: a rejected report took effect after a write had moved its key far into the future

**Found by** a model, in `simulate --seed 1000001 --count 20000` at 1f7843c2, and later by a model tester of the core on real processes. The fixes of [K11](bug-K11-future-timestamp.md) caused it; no release has it.

**How it showed.** Seeds 1002470 and 1006579 failed `REPORT_ORDER`. In both, a move spread a purge round from wrong clocks to the range of a key with reports, and the next `SET` or `DEL` went above that round. The jobs in both histories were incidental.

| Seed | Cause | Fix |
|---|---|---|
| 1002470 | The key held a restored report, whose timestamp rejected a later, deleted one. The `SET` took only the restored event time for its date. | A write that moves a key far into the future keeps its former timestamp as the date. Jobs had the same mistake, and their second write also lowered the stored date. |
| 1006579 | The `DEL` had seen the round as replicated. Replicas refuse a report only once it is purged, so a concurrent report stored no date, and lost. | A `SET` or `DEL` of a key with a report history stays below a round that is far in the future. Its timestamp then orders it against reports, as in any other range. |

**Why staying below is safe.** No round erases such a key, so the write needs to exceed no erased tombstone. It is stored like a `RESTOREREPORT`, with a round under which replicas admit it, and that admits it exactly as long as the higher timestamp did.
A job that found the key absent may have reserved a timestamp above the round without raising the fence, so the write always reads the reservations.

**Cost.** Such a write takes three round trips, but the key's reports no longer take five. While two racks' clocks are over 5 minutes behind, a `SET` or `DEL` of a key that was last written before their time counts as made at that time, no longer at the last purge.
A job that read the key before its first report, and reserves after the following `SET`, now replaces that `SET` too; it already replaced the report.

**Tests.** In `FutureTimestampTest`, the three cases of `aDeletedReportStaysIgnoredAfterARestoreAndAWriteThatFollowsWrongClocks`, `aLaterReportReplacesAConcurrentDeleteThatHasSeenAnUnfinishedPurgeUnderWrongClocks` and
`aKeyWithReportsKeepsItsOrderAfterAPurgeUnderWrongClocks` failed before the fix. `anInterruptedImportAboveAPurgeUnderWrongClocksLosesToASetAfterTheFirstReport` guards the read of the reservations.
