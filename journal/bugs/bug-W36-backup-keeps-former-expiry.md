# W36: an incremental backup could keep the former expiry of a restored report

Found by a model tester of the fix of [L59](bug-L59-backup-reuses-other-restored-report.md): 6 of 8,000 keys, after an import that changed only their expiry by 100 ms.

**Cause.** A header's fingerprint hashes the XOR of write id and expiry, and the two write ids differed in the same few bits as the expiries.

**Fix.** The fingerprint of a restored report in a backup also hashes the expiry by itself. Repair had [the same mistake](bug-H71-replicas-differ-on-a-hidden-record.md).

**Cost.** None.

**Test.** `BackupFormatTest.aRestoredReportIsNotReusedIfItsWriteIdAndExpiryDifferInTheSameBit` failed before the fix.
