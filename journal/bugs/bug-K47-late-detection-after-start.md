# K47 (H22): a crash just after a large start was detected late

**Found by** the developers, and again by a model tester of large clusters.

**Symptom.** A node that crashed just after the start of 300 nodes took 10-16 s to be DOWN, and 18 s with 1,000 simulated nodes.

**Cause.** A new process accused nobody for 1 s per 50 members, even a subject that it had already heard.

**Fix.** During that time it accuses a subject that it has heard after 7 s of silence, instead of the usual 4.5 s. The margin remains because nodes stall while a crowded host starts. A node that dies before its first heartbeat cannot be told from a slow founder, and keeps the whole allowance; without it, creating 1,000 nodes gave 30,920 verdicts.

**Cost.** A stall of over 7 s during a large start now gives a verdict.

**Tests.** `FailureDetectionTest.crashJustAfterTheStartOfALargeClusterIsDetectedInTime`.
