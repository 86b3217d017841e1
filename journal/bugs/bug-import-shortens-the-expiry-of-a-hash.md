# An import of an older hash gave its expiry to later reports

**Found by** a model tester of backups and imports, on real processes, with no fault.

**How it showed.** 100 hashes were exported with 20 s to live. Each then got a later report of one field, and an hour. The import changed no field, but the hashes expired with those reports.

**Cause.** A field with an equal event time counted as stored, and any stored field gave the merged hash the record's expiry. A record without one removed the expiry in the same way.

**Fix.** A field that the key already holds is no change. If the merged hash equals the record, it gets the record's expiry, as a string does. If it keeps a field of its own, it keeps its expiry too,
unless the record is later than every field and lives longer.

**Rejected.** Always the later expiry: an old record without one would keep a live hash forever. Always the key's: a short-lived remnant would take the imported reports with it.

**Cost.** None. A record that adds nothing to a newer hash now counts as skipped.

**Tests.** The imports in `WriteTimeTest`.
