# H20: connections of a machine that vanished in mid-request stayed for 15 minutes

**Found by** a model tester of clients. They filled `--max-clients`.

**Cause.** TCP sends no keepalive while a reply is unacknowledged, and the stall check saw nothing, because the kernel had accepted that reply.

**Fix.** `TCP_USER_TIMEOUT` of 110 s. The JDK has neither that option nor access to a channel's descriptor, so `TcpSockets` finds the listener among the
descriptors of the process, and accepted sockets inherit the option.

**Cost.** A client whose receive window stays closed for 110 s is disconnected too, which the manual already allowed after 60 s.

**Test.** `ConnectionLimitsTest.givesUpAnUnacknowledgedReplyWithinTwoMinutes` reads the option of an accepted socket. No test in the repository drops packets for two minutes.
