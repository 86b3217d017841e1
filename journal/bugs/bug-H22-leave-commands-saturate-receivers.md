# H22: waiting `leave` commands saturated the receivers

**Found by** a model tester of large clusters.

**Symptom.** With 90 waiting `leave` commands, `status` reported all keys as unavailable, and a few requests failed.

**Cause.** Each command polled every member several times a second, and a receiver described about 2,000 queued ranges for each poll.

**Fix.** A list of 100 moves or more is shared by the polls of 100 ms. A `leave` command pauses 50 ms per LEAVING node between its polls, so all together poll about 20 times a second.

**Cost.** With 90 leavers, a command sees its end up to 4.5 s later.

**Tests.** `MembershipChangeScenarioTest.statusOfAReceiverIsNotRebuiltForEachPoll`.
