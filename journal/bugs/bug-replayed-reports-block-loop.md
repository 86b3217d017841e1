# Replayed reports on a large hash blocked a data loop for seconds

**Found by** a model tester of atomic commands, without a fault.

**How it showed.** Four connections repeated `HSETNEWER`s that a hash of 4,096 fields already held. `SET`s of other keys took up to 2.8 s. So did 5,000 `HINCRBYFLOAT`s by `1e-4000`.

**Cause.** A batch was divided only by the bytes of its new values. An update without a change counted nothing, although it decodes the hash, and arithmetic was not counted at all.

**Fix.** An update counts the larger of the value before and after it, and an evaluation also ends after 10 ms on the monotonic clock. [A limit per key](bug-pipelined-updates-are-refused.md) keeps the smaller batches within the deadlines.

**Rejected.** A cost model for each update. A hash of 4,096 one-byte fields and a float with 4,000 digits are both small and slow, and the next command would have been missed again.

**Cost.** One clock read per update in a batch of several. A pause of the collector can divide a batch. The simulator's clock stands still during a task, so there only the bytes divide.

**What remains.** One update is never interrupted, so a block of hundreds of slow commands runs in one piece. The limit is per key, so slow updates of many keys add up within a turn, until the window shrinks.

**Tests.** `BatchMemoryTest.updatesWithoutAChangeCountTheValueThatTheyRead`, `EvaluationTest`.
