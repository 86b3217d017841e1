# Hedging and deadlines

## Problem

A query needs two of three replicas. The failure detector takes seconds by design, but a request must not wait more than
25 ms for a replica that has died, frozen or slowed down.

## Options

| Option | Cost when healthy | With one silent replica |
|---|---|---|
| Always ask all three | On a replica coordinator, two remote exchanges per read instead of one | no delay |
| Ask two, and the third after a fixed delay | none | every read that chose it waits for the delay until the verdict |
| The same, and avoid a replica that missed the delay (chosen) | none | the reads of one delay wait, then a few probes |

The costs in this table are message counts; only the third option was built. Stores go to every replica anyway, so they
need no hedge, and a slow disk delays nothing as long as two are fast.

- The hedge delay is three mean round trips, at least 4 ms and at most an eighth of the request timeout. A fixed delay
  would hedge every query of an overloaded cluster, and so add load when there is least room for it.
- A replica that misses the delay is avoided for 50 ms, doubling to 3.2 s. A collector pause thus moves load only
  briefly. The local replica is treated like any other.
- A replica whose stores lag is avoided too ([tail-latency.md](tail-latency.md)).
- Healthy replicas are chosen by rack (the local one and the next), not by measured latency. That balances load by
  construction and keeps each node's queries on few connections.

`RoutingTest` checks in simulated time that the first read after a freeze takes 4-10 ms, that the next one does not
wait, and that a local disk with 500 ms per write delays no request beyond 25 ms. The figures on real processes are in
[performance.md](../docs/performance.md).

Since 0.5.0, hedges also have a budget, and nothing is resent for slowness alone: see [batched-rounds.md](batched-rounds.md).

## Deadlines

Rounds are kept in start order, so one timer per data loop finds those that are due by reading a prefix. It runs only
while a round is unfinished, which keeps an idle node asleep. Getting this exact took four fixes, all of the same kind:
something started late and then waited for its first hedge delay before it looked at the deadline
([bugs-request-path.md](bugs/bugs-request-path.md)).

The query phase gets two thirds of the timeout. A write that fails there was certainly not applied, and one that passes
has time left for its store. The default of 1.8 s is just below the 2 s socket timeout of Jedis, so that client sees our
error instead of resending a write by itself.

## Hot keys

Commands on one key must take effect in order, and running them one at a time would cap a key at one request per round
trip. Zipf 0.99 sends about 6% of reads to one key, so that cap would have been the cluster's. Requests that arrive while
their key is busy are combined into one query and at most one store instead. Joining a query that is already running would
save the wait, but can return a stale value.

## The limits of 0.5.0

| Mechanism | Rule |
|---|---|
| Window | A loop has at most four unacknowledged batches of queries, and four of stores, per replica. Meanwhile requests accumulate, so a slow link or host gets fewer and larger packets. |
| Turns | Above a round trip of 1.6 ms, a busy loop makes each turn last a quarter of it, up to 2 ms, unless its clients wait for each reply. |
| Resends | A replica acknowledges batches in order, which shows whether a request was lost. A silent one gets an empty batch every 50 ms. Only a request that was lost, refused or answered under an outdated state is sent again. |
| Hedges | At most one query in 16, beyond a burst of 2,048 per loop, and not while the local disk is loading a large value. A replica that was slow is then avoided for 50 ms to 3.2 s. |
| Backlog | A store that has its quorum waits up to 250 ms for a slow third replica that is not DOWN, within 16 MiB per loop. After that, repair delivers it. |
| Deadlines | A request that has timed out is removed from every queue, storage's included. |
| Incomplete groups | Two replicas that share a group form the quorum. A third that shares under a fifth of their ranges gets its stores every 100 ms, unless a round needs it. |

## The bounds of 0.7.0

Retries and hedges would turn a slow cluster into a stalled one, so each is bounded:

- A data loop has at most four unacknowledged batches of queries, and four of stores, per replica. Meanwhile requests accumulate, so a slow link gets fewer and larger packets.
- A replica acknowledges batches in order, which shows whether a request was lost. No request is sent again only because it is slow.
- Apart from a short burst, at most one query in 16 is hedged.
- A store that has its quorum waits up to 250 ms for a slow third replica. After that, repair delivers it.
- A request that has timed out is removed from every queue, storage's included.
