# H2 and H49: a write in the queue of a hot key got NOQUORUM

**Found by** a model's review of the fix for [L26](bug-L25-L26-late-writes-again.md), which gave a `SET` or `DEL` its fixed deadline back.

**Symptom.** With no fault, a `SET` or `DEL` timed out while hundreds of connections alternated reports and reads of its key.

**Cause.** A report and a read cannot share a batch, and a key's queue kept the order of arrival. So each client added a batch, and each batch takes a round trip or a sync.

**Fix.** While 32 batches wait, a read whose connection has nothing else running joins the first waiting reads. The reports that arrive meanwhile are adjacent and form one batch, so the backlog stays near 32 batches.
All waiting requests are concurrent, so any order between connections is linearizable.

A model tester of clients and requests then found (H49) that one pipeline suffices if a sync takes 40 ms, since 32 batches exceed the timeout. A backlog now also begins once its batches would take a sixth of the
request timeout, by the recent duration of the loop's writes. With writes under 9 ms nothing changes. After a sudden slowdown, the first writes can still fail.

**Rejected.** Letting writes overtake too. A client that has timed out and reconnected relies on its old write running before its new one.

**What remains.** Hundreds of connections that alternate reports with `SET`s, `DEL`s or `RESTOREREPORT`s of one key still add a batch each.

**Tests.** `HotKeyTest.aWriteBehindThemSucceeds` and `theWritesOfAPipelineSucceedUpToItsBacklogOnSlowDisks` failed before the fixes. `aWriteBehindAlternatingWritesAndReportsSucceeds` is expected to fail.
