# L65: a connection that was accepted late ran its abandoned write

**Found by** a model tester of clients, by reading, and confirmed by a test with one node. It was not shown on separate processes.

**How it showed.** While the control loop stood still for 2 s, a client connected, sent a `SET` and closed. The node then accepted the connection and ran the write, which can undo a later one as in [L16](bug-L16-abandoned-write-runs-late.md).

**Cause.** The control loop accepts connections, but only a pause of the data loop dated their input back.

**Fix.** A new connection asks the kernel for its age, and that time counts as a silence. The existing check for a closed connection then applies. It also covers a listener that waits for file descriptors.

**Cost.** One system call per connection. A client that shuts down its output is refused a write that has waited that long to be accepted.

**Test.** `LateCommandTest.runsNoAbandonedWriteOfAConnectionThatWasAcceptedLate` failed before the fix.
