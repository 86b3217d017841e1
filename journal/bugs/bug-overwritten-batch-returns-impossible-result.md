# `RESTOREREPORT` behind a `SET` returned a result that no order gives

**Found by** a model tester of suspected wrong answers, on real processes of 0.7.0.

**How it showed.** A pipeline of `SET` and `RESTOREREPORT` at +10 s shared a proposal, whose accept was delayed. Another client read the old value and restored a report at +20 s, and then sent a blind one at +30 s. The first `RESTOREREPORT` got 1, although its `SET` had followed the floor of +20 s.

**Cause.** When a blind write has erased the history, a batch trusts its results from the first `SET` on, since those do not depend on the base. That holds for the value, but a `SET` keeps the floor of its base, and the record that won the race can have a higher one.

**Fix.** The results become uncertain again at the first update that depends on the floor, until the next `SET`. Those are `RESTOREREPORT`, `HSETNEWER`, a block with either, and `RESETEVENTTIME`.

**Rejected.** Evaluating the batch again on the blind write could apply it twice. A history that survives blind writes would remove the case, but needs a new format.

**Cost.** In that race, such an update ends `UNCERTAIN`, and a read behind it gets `NOQUORUM`.

**Test.** `ProposalRetryTest.aReportBehindASetIsUncertainIfABlindWriteHasErasedTheHistory`.
