# L31: a redirected command on several slots was overtaken

**Found by** a model's reading of `Redirector`, and confirmed by tests with one node. ioredis sends such commands, by their first key.

**Cause.** Only the first key's slot counted. After `MSET a 1 b 1` got `MOVED`, a pipelined `SET b 2` ran at once, and the repeated `MSET` undid it.
`MSET b 2 a 2` likewise ran ahead of a redirected `SET a 1`.

**Fix.** A command on several slots follows a recent redirect of any of them, and its redirect covers all of them. That sends commands of local slots away for a second,
so such a command starts a redirect only at a node without slots.

**Cost.** A client that sends nothing but such commands needs a periodic reload to find a new node.

**What remains.** If two of its slots were redirected to different nodes, it can follow only one. No cluster client can order commands across nodes. [Each slot keeps its own target](bug-L52-redirect-overwrites-target.md).

**Tests.** `RedirectTest.runsNoLaterWriteOfAnotherSlotOfARedirectedCommand`, `commandOnSeveralSlotsFollowsARedirectedWriteOfAnyOfThem`, `commandOnSeveralSlotsStartsNoRedirectAtANodeWithSlots`.
