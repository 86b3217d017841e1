# H57: one slow reader blocked concurrent large commands

**Found by** a model tester of the request fixes. While one client read 8 MiB at 160 KB/s, none of twelve `MGET`s of 16,000 keys had a reply after 25 s.

**Cause.** The waiters' arguments kept each of them from fitting. `BufferBudget` then admits the first one beyond the budget, but only once nearly nothing else runs, and the slow reader's bytes counted as running.
The fix of [H29](bug-H14-H29-refusals-of-large-commands.md) had exempted them in every other test.

**Fix.** They are exempt here too, while the total stays within twice the budget. Without that bound, slow readers, arguments and the admitted reply could each take a whole budget, three quarters of the heap.

**What remains.** A waiter whose reply would exceed that bound waits for the slow readers.

**Tests.** `BufferBudgetTest.waitersWhoseArgumentsFillTheBudgetRunOneAtATime`, `waiterDoesNotExceedTwiceTheBudgetBesideASlowReader`.
