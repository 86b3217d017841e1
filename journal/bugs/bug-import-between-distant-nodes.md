# `import` failed at 150 ms of one-way delay

Found by the model that fixed [L39](bug-L39-concurrent-imports.md), whose additional reads caused it. 0.5.0 passes, and no release has it.

**Cause.** The up to seven round trips of one `IMPORTRECORD` shared one request timeout of 1.8 s. Through a proxy that delayed the nodes' links by 150 ms each way, imports of reports exited with 1 after a minute.

**Fix.** If a store has used over a sixth of the command's time, the node answers with the same reservation and the next step. The client repeats that as it does any reservation, and the node continues there.
That includes a store that a purge has outdated. Its refusal, the next read and the new reservation did not fit into one timeout, so every retry failed alike.
The steps and their order are the same, and their safety rests on no clock. A client that dies in between leaves what a node that dies there does.

**Also tried.** A new timeout for each step passed at 150 and 200 ms. But 11 of 420 simulator seeds then had a reply after the deadline of its request, which P3 forbids.

**Cost.** One more command, with its value, for each record whose store takes over 300 ms.

**Test.** Both cases of `ImportTest.aReportIsImportedWithAOneWayDelayOf150Millis` failed before the fix.
