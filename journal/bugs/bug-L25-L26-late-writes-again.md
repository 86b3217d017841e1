# L25 and L26: two more ways for an abandoned write to run late

**Found by** a model tester of the fixes. In both, a `SET` whose client had timed out, closed and repeated it elsewhere undid that client's next write, as in
[L16](bug-L16-abandoned-write-runs-late.md).

## L26, caused by the fix of H2

A `SET` that waited in its key's queue had its deadline postponed for as long as the batches ahead succeeded, even by a whole pause of the node: 19 and 128 of 384 keys were undone. No release had this.

**Fix.** Only reads and reports are postponed. A pipeline's `SET`s do not need it, since at most 32 batches of a pipeline wait for one key. A `SET` or `DEL` that was admitted late can
still outlive its client's timeout, so just before its store it is also refused if it is older than the request timeout and its connection has ended.

**Cost.** A `SET` or `DEL` behind hundreds of clients that alternate reports and [other writes](bug-H2-hot-key.md) of its key can get `NOQUORUM`, as in 0.5.0.

**Tests.** `WaitingRequestTest.writeBehindALongQueueKeepsItsDeadline`, `writeWhoseClientHasGivenUpTakesNoVersion`.

## L25

After a partition, the close of a used connection waited for the node's delayed acknowledgement, which took longer than the probe. The probe now acknowledges at once.
Its wait also follows the connection's round-trip time, up to 50 ms per interval; a fixed 4 ms missed the close of any distant client.

**Test.** `LateCommandTest.acknowledgesALateWriteBeforeItRuns`. No test in the repository delays packets. The tester's case kept all 32 keys in one run on processes with a round trip of 20 ms; the fixed wait was not run there.
