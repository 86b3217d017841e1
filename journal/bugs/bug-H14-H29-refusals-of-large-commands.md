# H14 and H29: large `MSET`s were refused, and slow readers were closed or failed others

**Found by** model testers of clients, without any fault.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 99% of concurrent `MSET`s of three values of 2 MiB got `OVERLOADED` at once. | The estimate of the unread arguments left out four, meant for the options of `SET`, and was capped at an eighth of the buffers. A request that holds memory cannot wait for more. | An `MSET` reserves all its pairs, at the mean size so far, before its first value. | `RequestParserTest.msetOfEqualValuesWaitsInsteadOfBeingRefused` |
| A valid inline command closed its connection if the buffers were full. | Lack of room was reported as a protocol error. | It gets `OVERLOADED`, and the rest of its line is skipped. | `inlineCommandWithoutRoomIsNoProtocolError` |
| A client that read 160 KB/s was closed as stalled after 5 s. | Progress was a write to the channel, but Linux reports a socket writable only when a third of its buffer is free. | The stall check tries a write itself. | `ConnectionLimitsTest.slowReaderIsNotClosedAndOnlyDelaysOthers` |
| H29: behind such a reader of a large reply, another client's large `GET` got `OVERLOADED`. | The queue for memory counted as standing still. | Output of a connection that holds a sixteenth of the buffers counts as progress of the queue. | The same |

**Cost.** An `MSET` whose first value is much larger than the others reserves too much during its upload, which caused [H74](bug-H74-pipelines-deadlock.md) and [H75](bug-H75-slow-upload-blocks-others.md). A large command can wait for as long as a slow reader takes.

## The rest of H29

That `GET` was then answered only once the slow reader had freed enough, after 13 s, and the manual's promise was narrowed to allow it. The promise has its former wording again.

**Fix.** What a connection holds while it reads under 8 MiB/s does not count against the others, up to the size of the buffers. The tester's `GET` takes 0.04 s.
Three further causes of `OVERLOADED` that the manual had gained are gone too:

| Case | Now | Test |
|---|---|---|
| A long inline command | It waits for the memory of the longest line. | `RequestParserTest.longInlineCommandWaitsInsteadOfBeingRefused` |
| A long reply without keys, such as that of `CLUSTER SLOTS` | It waits. Such a reply is shared, or holds one of the 16 permits for administrative commands meanwhile. | `ConnectionLimitsTest.longReplyWithoutKeysWaitsForRoom` |
| A wait for memory without a quorum | It gets `NOQUORUM`. | `LateCommandTest.waitForMemoryCountsWithoutAQuorumAlsoForInputInTheSocket` |

**Rejected.** Room that no reply may use would lower the documented limit on replies. Spilling replies to disk would let a stalled or full disk block reads.

**Cost.** With slow readers, clients can hold half of the heap instead of a quarter. Several slow readers that together hold more than the buffers still delay large commands; any bound on memory has such a point.

**Tests.** `ConnectionLimitsTest.unreadReplyLeavesRoomForALargeValue`, `BufferBudgetTest.slowReadersDelayNobodyUntilTheyHoldMoreThanTheBudget`.
