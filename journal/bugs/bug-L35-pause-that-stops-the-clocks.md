# L35: after a pause that stopped its clocks, a node ran the writes of closed connections

**Found by** a model tester of clients and requests. A node was paused for 5 s with all its clocks, as a virtual machine is. 48 of 48 abandoned `SET`s then undid their clients' later writes.

**Cause.** The fix of [L16](bug-L16-abandoned-write-runs-late.md) measured a write's age on the monotonic clock, which had not advanced.

**Fix.** The write's query reveals the pause, and cluster time steps ahead before the write takes its version. `PauseDetector` notices a step of over 0.5 s, and everything that may have been sent before it,
or up to 1 s after it, counts as late. Such a write was admitted without a probe of its client, so it repeats its query until one has finished.

**Rejected.** Refusing these writes would fail waiting clients whenever two racks' clocks are stepped.

**Cost.** Each `SET` and `DEL` reads cluster time once more. Around a step, they take 4 ms longer.

**What remains.** With one rack down, a pause of both others shows in no clock; see [bug-K4-two-racks-paused.md](bug-K4-two-racks-paused.md).

**Test.** `LateCommandTest.pauseThatStopsAllClocksCountsTowardsTheAgeOfAWrite`.
