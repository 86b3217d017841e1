# L45: `restore --match` deleted a key that was created after the backup

A lead of a model tester of the operator's tools and the disk, confirmed on real processes.

**Cause.** A value that had expired shortly before the backup, and was not yet purged, is in it. The restore took it for one that had expired since, and deleted the key. After a purge, the backup would have had nothing.

**Fix.** The restore skips a value without a report history that had expired when the backup started. That also covers the backups of earlier releases. An expired report still deletes its key, as its permanent tombstone would.

**Test.** `BackupIT.aKeyThatHadExpiredBeforeTheBackupAndWasCreatedAgainStays`.
