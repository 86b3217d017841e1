# A refused pipeline was closed before its last commands arrived

**Found by** a model developer, as an expected failure of an earlier release.

**How it showed.** A client that sends a huge pipeline without reading gets `OVERLOADED` for the rest. Commands that were still in transit got no reply.

**Cause.** The connection closed at the first moment at which it had no queued input and no unwritten reply.

**Fix.** It now also waits until no command is incomplete and no input has arrived for 0.5 s. That wait ends after 5 s, or a client that repeats its refused commands would never get a new connection.

**Not fixed.** After a stall, a client that has only shut down its output is still taken for one that has given up, and its late writes are refused.
The server receives the same FIN from both. Only sending data tells them apart, and RESP2 has nothing to send before the reply. Applying the write instead could undo a later one.

**Tests.** `StalledClientsTest.refusedPipelineGetsAReplyToACommandThatIsStillInTransit`. `LateCommandTest.servesTheLateWriteOfAClientThatStillReads` is still expected to fail.
