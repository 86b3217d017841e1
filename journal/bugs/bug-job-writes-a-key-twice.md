# A job wrote a key twice, and undid the writes in between

**Found by** a model tester of suspected bugs (the resend), and by one of the operator's tools (the repeated task), on real processes. The first was a [limit in the journal](../jobs-on-proposals.md#limits).

**How it showed.** One host of an `import` froze, and clients appended to the imported values. After 30 s the import resent its writes, and up to 124 of 2,000 keys reverted. A deleted key returned too.
One stop of a node during `restore --match` undid all 356 `SET`s that followed a read of the restored value. Both commands exited with 0.

**Causes.** A job that found neither its request id nor its revision planned again. But the history evicts an id after eight changes and 10 s, and a purge erases it.
And the tickets of a restore exist only in its task, so the node that repeated the task had no id to look for.

**Fix.** `JobUpdate` writes again only if the key proves that the earlier attempt was not applied. Otherwise it leaves the key, and fails the job with its name.

- An eviction may hide the id if the history is covered only from the id's time on. A purge may if its round has reached that time, unless the key's history began earlier. Without that exception, every job of over a minute would fail.
- All tasks of a restore derive the nonce of their ids from the job's start. The command marks a task as repeated if any of its tokens was handed out before. That task looks for the nonce, and otherwise applies the same test with the start time.
- A blind `SET` from over 1 s after the start stays, and counts as following the job's write. A report cannot prove when it was sent, so one with an event time after the start leaves the key undecided.
- A key that the job would now leave fails nothing. With `--changed-before`, that is nearly every key that clients have written.

**The first version failed too often.** A model tester of the fix killed one node while no client wrote, and up to 936 of 30,000 keys stayed unrestored, of which the command named two.
Future reports looked like writes from after the start, any purge made every absent key undecided, and the first such key ended its task. Now:

- A key whose promise is below the start has had no write of the job. The promise outlasts blind writes, which the history does not.
- With `--changed-before`, a report within the times is replaced in any case, as the manual says.
- Every `restore --match` suspends purges.
- A repeated task counts its undecided keys and goes on, and the command lists them at its end. Without times, those can include future reports for which the stopped node had sent only a prepare.

That tester also suspended an `import` for 90 s, which then failed on untouched keys after a purge of others. The error now says if only a purge has outdated the ticket,
and the command reads the key again if it has sent that ticket only once (`RetryingPipelineTest`). Two imports that were suspended in that way then stored all 120,000 keys.

**Rejected.**

| Option | Why not |
|---|---|
| Count a hidden write as applied | The import would exit with 0, and might lack the key. |
| Use the job's start as the default of `--changed-before` | It would leave the future reports that a restore is meant to undo, and a counter that clients keep incrementing from a bad value. |
| Tell the node which attempt is the first | It needs a new argument of `IMPORTRECORD`. The command decides instead. |
| Hand the tickets to the next task through the command | It is exact, but puts every key's ticket into the polls. |

**Cost.** Such a job exits with 1, also if it never wrote the key: for example if it resends the write of an absent key after a purge has passed its read. `restore --match` without times now also delays purges. No format changed.
A repeated task is safe only if the command and the nodes have this release.

**The manual** also said that any `SET` during a job stays. That came from shortening it: the rule held only between the job's read and its write of that key, and an import is documented to replace values. It now says so.

**Tests.** `ResentJobWriteTest`. The simulator's jobs never missed a reply; `RestoreClient` now drops some, and finds each of the three removed rules within 20 seeds. It also ends the times of some restores exactly at a stored write time, under any clocks.
`JobWriteTest` expected a job to write an absent key after a pause of three minutes and a purge. That is the state after a lost reply and a `DEL`, so it now expects the key to stay absent, and a write after an earlier purge.
