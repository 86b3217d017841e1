# L9: a jump of one node's clock source deleted unexpired keys

**Found by** a model tester of versions and time, on real processes.

**Symptom.** The wall clock and the monotonic clock of one node stepped 2 h ahead together. Each jump deleted 24 to 680 keys with `EX 3600` on all replicas.

**Cause.** A node noticed only a change between its two clocks, or a peer whose time was ahead. So its time stayed exact until the next round, and its reads recorded false expiries. The simulator had no such fault.

**Fix.** A time that is over 1 s ahead of the other racks' replies to a query is unknown until a round has run, like one that is behind. Replies of the local rack no longer count, since it may share the fault.
`SETNEWER` and `TIME` have no query, so the time is also unknown if the last round began over 6 s ago by the monotonic clock. A round without replies ends that state, so a node without UDP still serves.

That left jumps of under 6 s for those two commands. A replica now refuses a relative expiry that follows from a time over 1 s ahead of its own, as it did for one that is behind, and the coordinator then queries.
`TIME` waits unless the last round began at most 1 s ago. Neither changes a format; a replica of an earlier release does not make the new check.
Nor does any replica below feature level 3: a model tester noticed that the deadlines of 0.4.0 are a second later, so the check would refuse its stores.

**Rejected.** The age of the round alone misses small jumps. A limit near the round interval would make every stall of the control loop delay writes.

**Cost.** A query whose reply is over 1 s old triggers a round and is repeated, unless the last round has already refuted such a time. After a process pause of over 5 s, writes wait for one round trip. A `TIME` that arrives during a round waits for it: 10 ms, about 60 ms with a rack down, and up to 1.6 s without UDP.

**Tests.** `PausedMachineTest.aJumpOfTheClockSourceExpiresNoKey`, `aWriteAfterAJumpOfTheClockSourceTakesThePresentTime` and `aJumpOfTheClockSourceExtendsNoExpiryOfAReport` failed before the fix.
So did `aSmallJumpOfTheClockSourceExtendsNoExpiryOfAReport` and `theTimeForClientsIsUnknownAfterASmallJumpOfTheClockSource` before the second part.
