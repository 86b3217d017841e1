# L31: a redirected command on several slots was overtaken

**Found by** a model's reading of `Redirector`, and confirmed by tests with one node. ioredis sends such commands, by their first key.

**Cause.** Only the first key's slot counted. After `MSET a 1 b 1` got `MOVED`, a pipelined `SET b 2` ran at once, and the repeated `MSET` undid it.
`MSET b 2 a 2` likewise ran ahead of a redirected `SET a 1`.

**First fix, in 0.6.0.** A command on several slots followed a recent redirect of any of them, and its redirect covered all of them. That sent commands of local slots away,
and caused [L52](bug-L52-redirect-overwrites-target.md) and the redirect storm [H87](bug-H87-redirects-and-a-slow-request-in-churn.md).

**Fix.** Such a command is [never redirected](../multi-slot-commands.md), so nothing can overtake it. It is refused if it could overtake a redirected write.

**Tests.** `RedirectTest.laterWriteOfAnotherSlotFollowsACommandOnSeveralSlots`, `commandOnSeveralSlotsDoesNotOvertakeARedirectedWriteOfAnyOfThem`, and `RedirectorTest`.
