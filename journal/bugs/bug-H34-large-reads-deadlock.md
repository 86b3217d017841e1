# H34: concurrent large `MGET`s deadlocked on the client buffers

**Found by** a model tester of clients: with 12 clients and 16,000 keys each on 512m, 7 commands succeeded in 25 s, and 30 got `OVERLOADED` after 5 s.

**Cause.** A command keeps its arguments while it waits for the memory of its reply. The arguments of all waiters left no room for the first, and nothing ran.

**Fix.** When the waiters hold all but an eighth of the budget's worth of what is drawn, the first one with large arguments may exceed the budget. It then counts as running, so only one does.
A waiter without arguments gets no exception, since it would add its own, without a bound.

**Cost.** The client buffers can briefly reach the waiters' arguments plus one reply, at most about twice their size.

**Test.** `BufferBudgetTest.waitersWhoseArgumentsFillTheBudgetRunOneAtATime`.
