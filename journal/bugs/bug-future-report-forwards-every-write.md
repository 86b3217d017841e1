# After a future report, sequential writes were forwarded

**Found by** a model that read the code of 0.7.0, and shown on real processes by a model tester of request histories.

**How it showed.** After one `HSETNEWER` that was 60 s ahead, 12 of 18 `HINCRBY`s were forwarded, although they were 0.5 s apart. They took a further hop, and depended on their home.

**Cause.** Another coordinator's ballot that is ahead of cluster time counted as a recent proposal. Every ballot exceeds the floor, so that held until the event time had passed.

**Fix.** If the ballot is further ahead than a lead can be, the write time of the record decides. Ignoring such ballots would have left a contended key with a future report to races.

**Cost.** None in formats. Writes are still forwarded in the last 0.45 s before the event time.

**Test.** `ForwardingTest.aFutureReportMakesNoKeyContended`.
