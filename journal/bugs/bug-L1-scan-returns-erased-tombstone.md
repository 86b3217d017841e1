# L1: a purge sweep stored an erased tombstone again

**Found by** a model tester of versions and expiry, on real processes with no fault.

**How it showed.** A key was deleted, its tombstone reached the tables, and a purge erased it. The key's next first report was acknowledged and read, and then vanished on
all replicas: 18 to 44 of 100,000 reports with an expiry, 160 to 683 of 20,000 beside a checkpoint, and every report with `PXAT 9223372036854775807`.

**Cause.** A scan of purge candidates lists only the candidates of the log, and looks up each cold row in the log to see whether it is hidden. It returned a hidden row:

1. if the log's entry was itself a candidate, but was written after the listing;
2. if the entry had the maximum expiry, which the index and `RowCodec` classed differently;
3. if a checkpoint dropped the entry after the scan had taken its snapshot;
4. if a range erasure dropped it. The new tests found this path.

The sweeper then stored that tombstone on all replicas, under a current replicated round.

**Fix.** Any log entry replaces the cold row of its key. If there is none, the pass starts again when the head has moved or a range was erased since its snapshot.
Both classes use `computePurgeDueMillis`. Independently, `PurgeScanner` confirms each due candidate by a point read. `RESTOREREPORT` and `import` took the same paths.

**Other jobs.** Transfers, range comparisons, recoveries and backups use scans that list every entry of the log before the snapshot, so an unlisted key had no entry that
could hide a row. The race test covers those scans too, and found nothing in them. Continuous repair fetches records by point reads. `TableLoad.findShadowedRecords`
reads hidden rows on purpose, but only in a range that is arriving, where no purge runs.

**Cost.** One point read per due candidate. It fills the version cache, which the round's first write to that key then uses.

**Tests.** `PurgeScanTest` has one case per path, and one for the point read. `ScanRaceTest` races three kinds of scan against writes, purges, range erasures and checkpoints.
All failed before the fix.
