# H46: TTL got NOTREADY when one node's wall clock stepped

**Found by** a model tester of clients and requests, on real processes. Release 0.5.0 has it too.

**Symptom.** At 11 of 60 steps of one node's clock, with all racks up, about 200 pipelined `TTL`s were refused. No `GET` of the same keys was.

**Cause.** The read waits for a known time, but its reply took the time again afterwards, and failed if that had just become unknown.

**Fix.** A read passes on the time at which it found its value unexpired, and `TTL` counts from that. It costs nothing. No other command takes the time twice.

**Tests.** `RespServerTest.timeToLiveUsesTheTimeOfItsRead` and `HotKeyTest.everyReadOfABatchGetsTheTimeAtWhichItsValueWasLive` failed before the fix.
