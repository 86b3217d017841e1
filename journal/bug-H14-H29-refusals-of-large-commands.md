# H14 and H29: large `MSET`s were refused, and slow readers were closed or failed others

**Found by** model testers of clients, without any fault.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 99% of concurrent `MSET`s of three values of 2 MiB got `OVERLOADED` at once. | The estimate of the unread arguments left out four, meant for the options of `SET`, and was capped at an eighth of the buffers. A request that holds memory cannot wait for more. | An `MSET` reserves all its pairs, at the mean size so far, before its first value. | `RequestParserTest.msetOfEqualValuesWaitsInsteadOfBeingRefused` |
| A valid inline command closed its connection if the buffers were full. | Lack of room was reported as a protocol error. | It gets `OVERLOADED`, and the rest of its line is skipped. | `inlineCommandWithoutRoomIsNoProtocolError` |
| A client that read 160 KB/s was closed as stalled after 5 s. | Progress was a write to the channel, but Linux reports a socket writable only when a third of its buffer is free. | The stall check tries a write itself. | `ConnectionLimitsTest.slowReaderIsNotClosedAndOnlyDelaysOthers` |
| H29: behind such a reader of a large reply, another client's large `GET` got `OVERLOADED`. | The queue for memory counted as standing still. | Output of a connection that holds a sixteenth of the buffers counts as progress of the queue. | The same |

**Cost.** An `MSET` whose first value is much larger than the others reserves too much during its upload. A large command can wait for as long as a slow reader takes.

**Left.** H29's `GET` is now answered, but only once the slow reader has freed enough: after 13 s in the tester's case. `ConnectionLimitsTest.unreadReplyLeavesRoomForALargeValue` is expected to fail.
Room that no reply may use would lower the documented limit on replies, and an overdraft would threaten small heaps; neither was built.
A reply that is built before its size is known, such as that of `CLUSTER SLOTS`, still gets `OVERLOADED` from full buffers.
