# A long `ECHO` gets `NOQUORUM` (kept)

**Found by** a model tester of the request fixes, and confirmed with one node.

**Cause.** A command that waits for room for its arguments is refused at the deadline while there is no quorum, whatever its name.

**Why it stays.** If it went on waiting, the data commands behind it would miss their deadline. It takes full buffers and an outage together, and the manual says so.

**Test.** `LateCommandTest.longEchoThatWaitsForMemoryFailsWithItsPipelineOnlyWithoutAQuorum` describes this behavior.
