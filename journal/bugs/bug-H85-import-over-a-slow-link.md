# H85: an import fails at a round trip of 300 ms on a key whose report was ahead

**Found by** a model tester of import and restore. **Open; no fix was tried.** 0.5.0 passes.

**How it showed.** A key took a report that was 4 minutes ahead, and a `DEL`. With 150 ms of one-way delay, the import of a report got `NOQUORUM` until it gave up, in 3 of 3 runs. With 120 ms it passes. Nothing is lost.

**Cause,** by reading. An import command is split only after its store. On such a key the reserving step takes up to six round trips, within one timeout of 1.8 s.

**Test.** `ImportTest.aReportIsImportedWithAOneWayDelayOf150MillisAfterAFutureReport` was expected to fail.

**Since 0.7.0.** The write of an import is [one proposal](../jobs-on-proposals.md) on any key, and the test passes.
