# L59: an incremental backup could hold another value of a restored report than the cluster

Found by a model tester of backups: 17 of 15,000 keys had a value of the predecessor cluster, in a backup that passed `verify`. 0.5.0 has it too, at odds of one in a million per key; imports of equal event times had raised those to one in 768.

**Cause.** A backup reused a stored record whose key, version and expiry were equal. The version of a restored report has only 20 bits of its value's hash, so different values can share it.

**Fix.** The fingerprint of such a record in the index includes a 64-bit hash of its value. The entries of earlier releases match none of those, so the first backup writes these records again, and is correct without `--full`.
Nothing but reuse reads a fingerprint, so the format is unchanged. Every other version is unique, or has at least 47 bits of a hash.

**Rejected.** Never reusing such records would write them again every night.

**Cost.** An incremental backup reads the value of each restored report, instead of its header alone.

**Test.** `BackupFormatTest.aRestoredReportIsReusedOnlyIfItsValueIsEqual` failed before the fix.
