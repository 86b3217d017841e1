# H2 and H3: waits counted towards the timeout in the wrong cases

**Found by** a model tester who checked histories of requests; the input in the socket is row K39, from a model audit.

| Symptom | Cause |
|---|---|
| H2: with no fault, 10-85% of a pipeline that alternates writes and reads of one key got `NOQUORUM`. | Each pair needs its own rounds, and the wait in the key's queue counted. |
| Without a quorum, errors took 3.5-7 s once a few connections filled the window. | Only timeouts of the same connection shortened a deadline. |
| They took up to 6.8 s with full client buffers, and P3 was narrowed to allow that. | Input in the socket was dated when it was read. |
| They took 2.9 s behind another client's write of the key. | A key's queue assumed deadlines in order of arrival. |
| Keys with three live replicas got `NOQUORUM` behind unavailable ones. | Any timeout of the connection shortened all later deadlines. |

**Fix.** One rule: waiting is free while the work ahead on the same replicas succeeds, and counts otherwise.

- `TimeoutHistory` records, per set of owners and for all data loops, since when queries or stores have found no quorum. A command's wait counts for that time, and one
  whose timeout has passed is refused without entering the window. Owners without any record count as failing while a timeout is not explained by DOWN verdicts.
- Input that is read after a long suspension is dated at the start of that suspension. This takes no memory. Reading ahead without a bound, which gave 1.4 s, was rejected earlier for that reason.
- `KeyQueue` postpones the deadlines of reads and reports ([not of other writes](bug-L25-L26-late-writes-again.md)) by the time of the batches that succeed, and has a timer for deadlines that are out of order. A connection with running operations adds none to
  a key for which 32 batches wait, so another client's request waits for few.

Only the client port lets its deadlines be postponed. When every caller's were, the simulator's check of fixed deadlines failed in 10 of 235 seeds; that check is unchanged, so
random schedules do not exercise the postponement.

P3 has its former wording again.

**Cost.** While timeouts are recent, each round costs a hash lookup. For the few seconds until the verdicts, a waiting command on replicas that have had no request can still be refused. For 300 ms
after a long suspension, a fresh command on failing replicas is refused at once.

**Tests.** `WaitingRequestTest`, `LateCommandTest.waitForMemoryCountsWithoutAQuorumAlsoForInputInTheSocket`, `pipelineAddsNothingToTheBacklogOfAKey`.

**K39 on real processes.** A model killed two of three nodes of 128m, and kept 24 connections to the third busy with one `SET` of 256 KiB each. These are the seconds until the last error, in five rounds each.

| Beside them | 0.5.0 | 0.6.0 |
|---|---|---|
| One pipeline of 900 `SET`s of 1,000 bytes | 1.4 | 1.2 |
| Two | 2.9 | 1.2 |
| Eight | 5.4-5.6 | 1.2-1.3 |
| Four of 700, each behind a `SET` of 256 KiB | 4.2-5.2 | 1.2-1.3 |
