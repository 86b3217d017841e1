# Failing at once without a majority

## Problem

Replies are in order, and a request without a quorum waited 1.2 s for its deadline. With 400 machines, one replica group in 133 that had lost two nodes therefore delayed most replies of every
shared connection. Six nodes with one such group, and a connection that sent 1 request in 133 there, showed it:

| Requests per second | Median for the other keys | Without the unavailable keys | Now |
|---|---|---|---|
| 3,000 | 1,172 and 1,176 ms | 3 ms | 4 ms, and 23 ms at most, in one run |
| 20,000 | 1,099 ms | 6 ms | Not run |

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Refuse whenever two owners are DOWN | Verdicts can be wrong, as when only datagrams are lost, and requests succeed then. It also misses an owner that is UP and does not vote. |
| Refuse at the first reply that denies a vote, beside a DOWN owner | A catch-up or a handoff denies votes for milliseconds, which requests now wait out. |
| Use `TimeoutHistory` | It forgets an outage after 1.8 s, so rare requests would each wait again. |
| Let one request per second wait in full, as a probe | That one delays its connection as before. |
| Remember the owners of a timeout, still ask them, and skip only the wait (chosen) | Below |

## Decision

After a timeout, a round on the same owners ends once each node that it has asked has answered, or is DOWN and has ignored a batch since that timeout. Any quorum ends this state.
So recovery needs no timer: the first request that can succeed does. A node that is wrongly DOWN answers late, and that reply makes the next round wait for it.

A round that no owner answers cannot learn that the range has moved. It does not renew the state, so one round per minute then searches in full.

## Both nodes of a handoff

A rack that fails during a move takes both nodes of each handoff, so the pending ranges refuse writes. The other ranges of the same owners still have a quorum, and each of those quorums ended the state.
Every write to a pending range therefore waited for its timeout, for as long as the rack was down. A [power loss on separate machines](fleet-on-real-machines.md#power-losses) showed it.

The state now also names the pending receivers that are DOWN, from the round's replies. Naming all receivers would let it outlast the outage, and fail a write that should await a short refusal.

Three nodes and a joiner ran on one machine, with 3,000 requests/s through two proxies. The joiner and its source were killed for 25 s; one run each.

| | Failed requests | Median of all requests | p99 |
|---|---|---|---|
| Before | 683 | 1.5-1.7 s throughout | 1.8 s |
| Now | 694 | 1.2-1.7 s for 4 s, until the verdict; then 1 ms | Then 4-25 ms |

## Limits

- The first request of each data loop still waits. So do those in the 4 s before the verdict, and those for a node that is UP but silent.
- The state belongs to three owners, not to a range. While one of them votes on only some of their ranges, each success there makes the next failing request wait.
- `SCAN` always waits.

`KnownOutageTest` has the cases.
