# H83: a refused pipeline is closed before its last commands are read

**Found by** a model tester of clients, in the fix of H74. **Open; no fix was tried.** 0.5.0 closes such a connection without any refusal.

**How it showed.** A pipeline of 500 `GET`s of 100 kB and 80 `SET`s of 200 kB was sent at 50 Mbit/s to a node of 512m before any reply was read. Its last commands got no reply, so redis-py raised `ConnectionError` in 3 of 3 runs.

**Cause.** `ClientSocket.finishSlice` ends the output of a refusing connection at the first moment without queued input, while the client's kernel may hold more. A fix would wait for a quiet socket.

**Test.** `StalledClientsTest.refusedPipelineGetsAReplyToACommandThatIsStillInTransit` is expected to fail.
