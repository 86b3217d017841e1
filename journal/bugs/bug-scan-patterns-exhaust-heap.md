# HSCAN MATCH of many clients ended a proxy

**Found by** a model tester who was told only to crash a node or a proxy with valid commands, after the other memory fixes. The stress test draws no patterns.

**How it showed.** 4,000 clients pipelined `HSCAN` with a pattern of 256 bytes, and the proxy exited with `OutOfMemoryError`. Open blocks of such commands took six times their limit.

**Cause.** The parser compiled the pattern into an automaton of up to 18 KiB, which the command kept until its reply was written. Only the bytes of the argument were reserved.

**Fix.** A `GlobPattern` has only its bytes until the first match. `HSCAN` matches with a copy, which is garbage once the reply is formatted. `SCAN` and `KEYS` match only after they have reserved their pages.

**Rejected.** Reserving 18 KiB for each such command would let a block hold only three.

**Cost.** An `HSCAN` compiles its pattern again each time that its reply is formatted.

**Test.** `RetainedHeapTest.queuedScansRetainLittleMoreThanTheirPatterns`.
