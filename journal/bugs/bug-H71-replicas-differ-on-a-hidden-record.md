# H71: repair skipped a reservation that was opened again after its purge

**Found by** a model, in `simulate --seed 1000001 --count 20000` at 1f7843c2. No release has it.

**How it showed.** Seed 1004344 failed `REPLICA_CONVERGENCE`: two replicas kept an open reservation that the third lacked. No client saw a wrong answer.

**Cause.** A job that finds its restored report already stored reserves the key's present version. An earlier job had reserved and closed that version, and a purge had erased it. One replica missed the new store,
and repair skipped it, since that replica still had the fingerprint of the first. That is the mistake of [W4](bug-W4-repair-skips-restored-records.md).

**Fix.** A job opens no reservation for the version that its key already has on a quorum. Its store can replace nothing. Every other reservation is above the key, so none was closed before.

**The lead from [W36](bug-W36-backup-keeps-former-expiry.md)** was real. Two restored reports with one value and timestamp had the same fingerprint in change logs, if their write ids and expiries differed in the same bits.
A replica that missed the second kept the former expiry. That fingerprint now hashes the expiry by itself. The other users of the XOR are safe: comparisons fetch every restored report, queries never name one as known, and other reports have 63 bits of a hash.

**Cost.** None.

**Tests.** `EndedJobTest.replicasConvergeAfterAnInterruptedRestoreOfAReportThatItsKeyHolds` and `ChangeListenerTest.restoredReportsWhoseWriteIdsAndExpiriesDifferInTheSameBitHaveDifferentFingerprints` failed before their fixes.
