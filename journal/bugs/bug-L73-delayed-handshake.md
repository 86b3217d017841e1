# L73: after a partition that began in the TCP handshake, an abandoned write ran

**Found by** a model tester of clients. 0.5.0 has it too.

**How it showed.** A partition began between the SYN-ACK and its ACK. The client sent a `SET`, timed out, closed, and wrote a later value at another node. After the heal, the first `SET` undid that, in 8 of 8 runs.

**Cause.** The fix of [L65](bug-L65-connection-accepted-late.md) takes a connection's age from the kernel, which counts from the end of the handshake. The client had had the connection for seconds by then.

**Fix.** The age includes the handshake. The kernel measures it as the first round trip, unless it has repeated the SYN-ACK; then the number of repetitions bounds it. The existing check for a closed connection applies, and all 8 runs keep the later value.

**What remains.** With SYN cookies, which a listener uses only while its queue of handshakes is full, the kernel keeps neither number. That was not tested, and falls under the known issue of resent writes.

**Cost.** After a lost SYN-ACK, a connection's first write takes 4 ms longer, and is refused if its client has shut down its output.

**Test.** `LateCommandTest.runsNoAbandonedWriteOfAConnectionWhoseHandshakeWasDelayed` failed before the fix, with and without a repeated SYN-ACK.
