# W23: `DBSIZE` and backups counted the reservations of an interrupted import

Found by a model tester of the operator's tools and the disk: the export had 4,352 keys, and the backup and `DBSIZE` reported 5,632. 0.5.0 has it too.

**Cause.** An open reservation is a live record, which only `SCAN` hid.

**Fix.** `KeyCounter` and `PartWriter` skip them. The records stay until a later job writes their key, because the store that they guard against may be delayed for any time.

**Tests.** `theKeyCountOmitsReservations`, in `EndedJobTest` and in `BackupFormatTest`.
