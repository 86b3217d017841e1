# A `SETNEWER` got `ERR` after a `GET` had returned its value

**Found by** the simulator before 0.7.0, whose checker was then loosened to accept it. A model tester of suspected wrong answers showed it on real processes.

**How it showed.** A `SET` under wrong clocks ended `UNCERTAIN` on one replica. After the correction, a report reached the other two, and a `GET` returned it. The third replica answered that it had a later record, and the report got the `ERR` of a wrong floor, after which nothing may have changed.

**Cause.** A report is stored blind, and the floor is examined only afterwards. The coordinator took it for unread unless it was the root of the key's history, but a later blind write replaces that root.

**Fix.** If the root is a blind write above the report, `ERR` now needs proof that no client can have read it. One replica that holds it is enough for a read, which spreads it, so the proof needs all of them:

- Every node that was asked has answered, and no request was sent again before its answer, since the first copy may have been stored.
- Each has answered that it has a later record, has refused the store, or has a promise that rules out a proposal on the report.

A store whose replies suggest a wrong floor therefore waits for the other replicas, for the longest hedge delay at most. Without the proof the report is `UNCERTAIN`, with the same advice.
The data loop then remembers the key, and queries before its next report, which gets a true `ERR`.

| Rejected | Reason |
|---|---|
| Two `SUPERSEDED` replies as the proof | A reader can copy the report from the third replica to the second, before the wrong write and the original store arrive there. |
| Answer `OK`, as for a concurrent write | A replica that merely lags would then make the report vanish silently. |
| Always `UNCERTAIN` first | Simpler, but every node and proxy would hide the documented error once per key, with no fault active. |
| Query before every report | It doubles the cost of the main write. |

**Cost.** No format changed. A late report of a key whose proposal is over 4 s ahead, as after a future report and a `DEL`, waits for the third replica too.

**What remains.** If the network duplicates a store and loses the reply to its first copy, the coordinator cannot know that. It also takes the wrong write between the two copies, on the only replica that had the report.
A replica would have to remember every report that it has held. `ProposalRetryTest` has the case, expected to fail.

**Tests.** Three in `ProposalRetryTest`. The checker again requires that a refused call has no effect.
