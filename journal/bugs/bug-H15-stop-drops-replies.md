# H15: a graceful stop dropped the replies of applied writes

**Found by** a model tester of clients: about 50 `SET`s per stop were applied but never answered, on a connection with a window of unanswered commands.

**Cause.** The socket was closed once the kernel had accepted the last reply. The client's next command drew a reset, which discards the unsent part of the send buffer.

**Fix.** A connection that has written over 4 KiB only ends its output, and discards input until the client closes, for at most 5 s. That also covers `QUIT` and protocol errors.
An idle pooled connection never closes, which would add 5 s to every stop. So the drain also ends once no socket of the client port has unacknowledged output.

**Cost.** A stop waits for slow readers, within its former limit of 5 s.

**Test.** `ConnectionLimitsTest.stopDeliversTheRepliesOfAClientThatKeepsSending`.
