# H62: commands of 1 MiB overtook one of 8 MiB without bound

**Found by** a model tester of clients. 0.5.0 has it too.

**How it showed.** Beside 100 writers of 1 MiB on a node with `--memory 512m`, every `SET` or `GET` of 8 MiB got `OVERLOADED` after 5 to 13 s.

**Cause.** Any demand of up to half the first waiter's could overtake it. The overtakers took each freed MiB, so the waiter never fitted.

**Fix.** `BufferBudget` counts what overtakers hold. Once the first waiter would fit without that and the other waiters' arguments, only connections that draw at most 32 KiB pass it.
A time limit on overtaking was not used: it would also stop the smaller commands while a slow upload keeps the waiter out, which helps nobody.

**Cost.** The buffers drain before such a command starts. Meanwhile a deep pipeline of small commands has only about 100 in flight.

**What remains.** Commands of under 64 KiB always pass, so about 1,000 connections that send them can still keep a large one out of the buffers of a small node.
Stopping them would let one large command delay every small one. `BufferBudgetTest.smallCommandsOfManyConnectionsDoNotStarveAWaiter` is expected to fail.
The fix also let a slow upload block other commands; see [H75](bug-H75-slow-upload-blocks-others.md).

**Tests.** `BufferBudgetTest.smallerCommandsStopOvertakingAWaiterThatOnlyTheyKeepOut` failed before the fix; `smallerCommandsKeepOvertakingAWaiterThatAnEarlierCommandKeepsOut` guards the other side.

**Since 0.7.0,** [a temporary file](../slow-clients.md) replaces this mechanism, and nothing of this bug remains.
