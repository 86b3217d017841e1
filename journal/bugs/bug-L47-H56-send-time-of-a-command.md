# L47 and H56: the age of a command was wrong in both directions

**Found by** a model tester of the request fixes.

**L47.** After a partition of 3 s on a link of 100 Mbit/s, abandoned `SET`s of 256 KiB undid the later writes of 74 of 80 keys. A command was dated by its last byte, and a silence counted only for input
that was read within 300 ms of its end. So the command was not late, and the checks of [L16](bug-L16-abandoned-write-runs-late.md) never looked for the close.

**H56, a regression.** A client sent blocks that ended inside a command, one every 0.8 s, and then shut down its output. The whole last block was refused. While a command was partial or unanswered, a new silence kept
the start of an earlier one, however old.

**Fix.** Each buffer gets its earliest send time when it is read, and a command keeps that of its first byte. No later silence changes it.
The first byte alone would miss a small write that is pipelined behind a large one. A closed socket transmits until a reply resets it, so all input up to the first reply shares one send time, plus 300 ms for what is in flight.
That covers the backlog of a paused node too. Deadlines and latency metrics still use the arrival of the last byte.

**Rejected.** Extending the window while any command is partial would date a whole stream by its first silence, which is H56 again.

**Cost.** A client that shuts down its output is refused a write whose own upload, with the silence before it, takes over a request timeout. It sends the same bytes as a client that has timed out.
On a busy connection a command can be dated up to 300 ms, plus one command's latency, too early. Throughput was not measured.

**What remains.** A close that is still behind much other input when a write is complete; see K10 in [bug-K2-K3-K10-client-reordering.md](bug-K2-K3-K10-client-reordering.md).

**Tests.** `LateCommandTest.runsNoAbandonedWriteThatArrivesSlowly`, `replyToAnEarlierCommandDoesNotResetTheAgeOfAPartialWrite`, `servesAHalfClosingClientWhoseBlocksEndInsideACommand`.
The two cases of the first with a gap of over 0.6 s inside the command passed before, and guard the fix of H56.
