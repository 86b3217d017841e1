# Commands on a contended value of 60 KB ended UNCERTAIN or OVERLOADED

**Found by** a model tester of clients and proxies, without a fault.

**How it showed.** Two proxies pipelined 250 `GETEX`s, or `HINCRBY`s and `HGET`s, on one value of 60 KB. A fifth of the writes ended `UNCERTAIN`.

**Cause.** A forwarded batch had up to 256 requests, and each result its own copy of the value. The home replaced the results beyond 9 MiB by errors after it had applied the batch. The sender decoded them without a reservation.

**Fix.** The sender has evaluated the batch, so it knows the size of each result. It reserves those, and ends the message at 240 KiB of them, below the size from which a frame may be dropped.
The home reserves each result before it applies the request. Beyond 480 KiB, that request and all later ones of the message go back to the sender unapplied, which runs them itself.
A `SETRANGE` that pads beyond 64 KiB is not forwarded, and a home counts the padding of one from an older sender.

**Rejected.** Encoding each distinct record once is smaller, but is a new wire format and does not help updates that return different values.

**Cost.** A message carries four reads of 60 KB instead of 150, so such a pipeline needs more round trips. A sender of 0.7.0 already repeats the refused end of a batch.

**What remains.** If the value grows between the two queries, the sender receives up to 480 KiB for a batch before it counts them.

**Tests.** `BatchMemoryTest.forwardedResultsOfALargeValueAreDivided` and `homeReturnsTheRequestsWhoseResultsHaveOutgrownTheMessage`, which the mutation `home-skips-returned-request` also names.
