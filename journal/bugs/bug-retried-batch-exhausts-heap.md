# A batch that had lost a race was evaluated without a limit

**Found by** a model tester of atomic commands, without a fault.

**How it showed.** One connection pipelined 1,000 `APPEND`s of a new key, while another set it to 1 MB between their prepare and their accept. The node or proxy exited with `OutOfMemoryError`.

**Cause.** A batch with a stored attempt must keep its requests, since another proposal may still adopt that attempt. So its limit was off, and it was evaluated whole on a base of any size.
`StoredAttempts` also kept the base and the new value of every attempt.

**Fix.** If such a batch exceeds four times the usual limits, or a result has no room, the evaluation becomes a *settlement*: a proposal of the unchanged base, without results.
The next query finds a settled record above all attempts. The existing rule then drops them, and the batch can be divided.
An attempt keeps only its results. Once those of all attempts exceed 1 MiB, the batch settles before it adds another.

**Rejected.** Proposing a prefix of the batch, and postponing the rest when that succeeds. It saves a round, but is wrong if a blind write then erases the history.
The requests from the first `SET` on count as made just before that write, while another coordinator may have built on the prefix.

**Cost.** One more proposal, only when the value has grown far during a lost race. If that misses the deadline, the writes are `UNCERTAIN`.

**Tests.** `BatchMemoryTest.batchThatLostARaceIsDividedOnALargerBase`, which the mutation `settlement-completes-batch` also names. The random schedules of the simulator seldom reach a settlement, since their values are small.
