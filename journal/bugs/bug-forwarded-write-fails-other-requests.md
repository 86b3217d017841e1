# A forwarded write failed reads and `SET`s, or delayed their errors

**Found by** a model tester of request histories, on real processes of 0.7.0. The failed read in a pipeline was a known issue, and the last three cases were found while fixing the others.

| How it showed | Cause | Fix |
|---|---|---|
| One node lost its peers but not the proxies. `GET`, `SET` and `SETNEWER` of a contended key got `NOQUORUM` after 1.7 s, on connections of their own. | That home had no quorum, but answered each repeated message with "still running". Each answer extended the lease by a quarter of the timeout, into the half that waiting commands need. | No answer takes the reserved time of a read, `SET` or report, and a batch that could not leave it is not forwarded. A home answers only once it has sent an accept. |
| Without a quorum, a `GET` behind a forwarded write got its error after 3.4 s. | The home's `UNCERTAIN` completed the batch as a success, so the wait behind it did not count. | A batch with a timeout among its outcomes gives no time back. |
| A read got `NOQUORUM` if its connection's next write was lost with the home. | They shared a message, and a repeated read could have seen that write. | The write waits for the next message, so every forwarded read can run again. |
| A read got `NOQUORUM` between the writes of other clients, if a blind write had erased their history. | Only the reads at the end of a batch ran again, and a home took all senders for one client. | Each read runs again unless its own client writes next. |
| A `SET` at the home ended `UNCERTAIN` after the lease of another sender's write. | They shared an outbid accept, and a batch that has stored could only fail whole. | The batch first settles its attempts with a proposal that changes nothing, and then refuses only that write. |
| A waiting write got `NOQUORUM` after 1.05 s. | Its time for queries had been extended, but the next home did not know that, and refused it on arrival. | A batch with under 42% of its timeout left stays with its coordinator. |

A shorter lease alone would have turned these errors into `UNCERTAIN` writes. So as its lease ends, a home now returns the writes for which it has sent no accept, and their coordinator runs them. They stay in the home's queue, marked as returned.

**A bug of the first version.** Seed 50070 decoded an empty hash. A batch that starts with a `DEL` queries no value, and once that `DEL` was returned, the next write ran on bytes that had not been loaded. A returned request now needs the value.

| Rejected | Reason |
|---|---|
| Let other clients pass the forwarded batch | The commands of the same connection would still need all of the above. |
| Split every pipeline at each read | A thousand alternating commands would take 500 messages, and time out. A batch with more than four such splits for one client is not forwarded. |
| Extend the lease while the home makes progress | A home can lose its quorum after any progress, and a lease cannot be shortened. |

**Cost.** No format changed. A pipelined read and write of a contended key take two messages. If a read, `SET` or report waits, a forwarded write whose accept takes until 0.9 s ends `UNCERTAIN`, where it had until 1.7 s.
A home of 0.7.0 returns nothing early, so during an upgrade more of those writes end `UNCERTAIN`.

## Three simulated failures of 0.7.0

| Seed, on 77f27a38 | Trace | State |
|---|---|---|
| 9214608 | A cut-off home held a batch for 1.03 s, and a `PEXPIREAT` that had waited got `NOQUORUM` 13 ms later. That fits the first and last rows above. | Fixed |
| 9208542, 9214408 | A `DEL` lost a race during a move, and a blind `SET` erased the history once the lead of the last ballot had passed. | Open: the history must survive blind writes |

## The checks

The simulator no longer charges a failed read or scan to a silent home, and the audit of deaths no longer accepts a read before a lost write. `LostRaces` accepts a read only if its own pipeline writes the key.
They still accept a forwarded write that is lost with its home, and a conditional write whose history a blind write has erased, with the read before it.

**Tests.** `ForwardingTest` has a case for each row but the last.
