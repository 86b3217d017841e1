# H40 and H41: two refusals without a fault

**Found by** a model tester of the fixes.

**H40, caused by the fix of [L16](bug-L16-abandoned-write-runs-late.md).** A client that sends a long batch, shuts down its output and then reads, as `nc -N` does, gets `OVERLOADED`, or `NOQUORUM` just before the store, for the writes that have
waited for over a request timeout. The node sees the same end of stream as from a client that has given up. Only a write to the socket, and the reset that follows a round trip later, tells them apart.

**Fix.** A late write runs after the end of the input in two cases, in which no client can have timed out and closed:

- Replies have flowed for a quarter of the request timeout, with no longer gap, and the kernel has seen no reset and no overdue acknowledgement. Once that has held for as long after the end of the input,
  the client counts as a reader for good. One acknowledged reply would not do: a proxy acknowledges it for a client that is gone.
- The input ended within the request timeout of the only unanswered command, whose operations succeed with no such gap. That is a long `MSET` or `DEL`.

**Cost.** A client with a deadline per pipeline, which closes while replies flow, is noticed by its reset only. A stall of up to 450 ms at that moment delays the reset.

**Open.** After a pause of the node or a silence of the connection, or after a gap before the client counts as a reader, the writes are still refused, and reported as not applied. The node must decide before it has a reply to send:
a `SET`'s success and failure share no first byte. An urgent byte would provoke the reset, but a proxy discards it, which would bring L16 back, and a firewall that clears the flag corrupts the replies.

**Tests.** `LateCommandTest.servesALongBatchOfAClientThatHasShutDownItsOutput`, `longCommandContinuesOnlyIfTheInputEndedBeforeTheClientCouldTimeOut`, `earlierRepliesDoNotShowThatAClientStillReadsAfterAStall`.
`servesTheLateWriteOfAClientThatStillReads` is expected to fail.

**H41.** Concurrent commands whose keys alone exceed an eighth of the client buffers get `OVERLOADED`. It is the cause of [H14](bug-H14-H29-refusals-of-large-commands.md), whose fix lifted the cap on the
estimate only for `MSET`. `MGET`, `EXISTS`, `DEL` and `UNLINK` now reserve all their keys too, at the mean size so far plus a quarter, and so wait as a whole. Test: `RequestParserTest.longListOfEqualKeysWaitsInsteadOfBeingRefused`.
