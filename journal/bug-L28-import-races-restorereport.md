# L28: an import replaces a later report that a concurrent `RESTOREREPORT` stored (open)

Found by a model tester: 15 of 6,000 keys that held a restored report ended with the import's earlier event time. 0.5.0 has it too.

**Cause.** The import stores one microsecond above the restored report. A `RESTOREREPORT` that has not seen the import's reservation stays at that report's timestamp, and loses.

**Not fixed.** The import could stay at that timestamp too, so that event times decide. But a `RESTOREREPORT` that does see the reservation moves above it, and would then win with an earlier event time. Both sides
have to change together, and there was no time to test that.

**Test.** `EndedJobTest.anImportLeavesALaterReportThatIsRestoredConcurrently`, which is expected to fail.
