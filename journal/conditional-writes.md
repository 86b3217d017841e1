# Conditional writes: a promise per key

**Problem.** Release 0.6.0 listed 20 ways to lose a write or get a wrong answer, after hundreds of point fixes. Eleven had two causes.
One timestamp served as version, event time, write time and purge round. And `DEL`, `RESTOREREPORT` and the jobs emulated an atomic update, with reservations,
offsets of microseconds and six kinds of hidden records. Each fix added a second record that could disagree with the first.

**Decision.** Each key has a durable promise, which makes its register in-place Paxos, and the record states its floor and its times.
[docs/conditional-writes.md](../docs/conditional-writes.md) and [a later section](#the-rules-of-070) have the rules. [Storage](promise-storage.md), [repair](promises-in-repair.md), [the jobs](jobs-on-proposals.md)
and [the checks](checking-conditional-writes.md) have their own entries.

## Options, by argument

| Option | Why it lost |
|---|---|
| Order a result directly after its base, as Gryff does | Blind writes would never retry. But a purge lowers the base under a delayed proposal, and such a result cannot raise the floor. |
| An acceptor record beside the key | One more round to commit, and hidden records again, which moves and repair must keep in step with the key. |
| Promises in memory | A partial accept outlives them, and then replaces an acknowledged `SET`. |
| No accept for an unchanged result | The base may be a store that has missed its votes, so the answer is not linearizable. |
| The next prepare inside each accept, as RMWPaxos does | The promise is then always open, and every read proposes. |
| A leader per range | The store has none, and a failover is what users must not notice. |

## The model

An executable model of one key came first: three owners, lost and delayed messages, wrong clocks, purges and one move. It found no violation in 4 M random runs, and
in nine exhaustive searches of up to 15 M states. It caught 23 of 24 mutations. Four rules on purges exist only because it found their counterexamples, each after 100,000 runs or more.

The implementation departs from it in three ways, so a copy of the model was changed likewise:

| Change | Reason | Mutation of it |
|---|---|---|
| A prepare returns the record, and the command is evaluated on that. | Comparing it with the queried one fails forever under a stream of `SET`s. | A record above the ballot: caught at seed 71 |
| A settled record above all of a batch's attempts voids them. | Fewer `UNCERTAIN`s, and `NOQUORUM` for a later timeout. | With an open promise: caught at seed 31,041 |
| Conditional ballots lead cluster time. | See below. | None; safety does not depend on it. |

The first change needs one exception, which the model did not find in 400,000 runs, since few of its commands return the value. A report that only one voter has may have been sent after the prepare
began, and be older than a write that was acknowledged meanwhile. It is a base only if the query before had shown it. `ProposalTest` has the case.

**A hole in the design.** Seed 1,558,070 of the changed model failed. A blind `SET` timed out, and its retry took a ballot *below* the blind version. The delayed first store then undid an `INCR` that had followed the retry.
The design never said that a retry must exceed its own blind store. The implementation does, because it retries only after a higher promise, which it remembers. With that rule, 4 M runs passed.

## Contention

The design leaves contention to forwarding, and otherwise to backoff. Without forwarding, the first version was correct but failed requests without any fault. These figures are simulated:
60 clients on 12 coordinators for 3 s, with exponentially distributed syncs.

| Step | Failed `INCR`s or reads at 0.1, 1 and 10 ms per sync | Failed `DEL`s among `SET`s |
|---|---|---|
| Poll while a promise is open; the oldest batch has the highest ballot | 17 of 4,387, 40 of 1,744, 30 of 255 | 6 of 30 |
| Remember the verdict on each change that a poll shows; wait for an accept that only one replica has | 0, 0, 0 | 1 of 30 |
| Conditional ballots lead cluster time by 28 to 56 ms | 0, 0, 0 | 0 of 30 |

- **Eight changes are not the limit.** A coordinator whose accept was outbid often needed more than eight changes to get its turn, and ended `UNCERTAIN`. A ballot has one line of ancestors, so a poll that shares one
  change with the last poll inherits its verdict. That needs no larger history.
- **On real processes, a stall skips the polls.** With eight pauses of 20 or 100 ms in 5 s, 53 of 38,900 `INCR`s ended `UNCERTAIN`. Only its own loop ever looks for a change, so a new one now replaces that loop's last.
  With room for 32 loops, none of 45,000 did. Changes older than 10 s are dropped, so a quiet key keeps one entry instead of eight.
- **A blind write erases the evidence.** If two `DEL`s race and a `SET` follows, the loser cannot learn whether it was adopted. Letting blind writes inherit the history would need consensus on that history.
  Leading the clock instead turns the `SET`s around a proposal into proposals.
- **Wrong guess: priority by a lead in time.** A lead in proportion to a batch's age keeps the ballots ahead of the clock for as long as anyone waits, so a busy key never returns to blind writes.
  The lead now advances in steps, only for conditional writes, and age adds only microseconds.

Slow disks still fail requests. With 125 `GET`s, `SET`s and `DEL`s per second on four skewed keys, these of 6,250 failed:

| Step | 1 ms | 5 ms | 10 ms | 20 ms |
|---|---|---|---|---|
| Fixed lead | 0 | 1 | 51 | 422 |
| The lead is at least four prepares | 0 | 1 | 17 | 347 |
| Also poll four or eight times as often (dropped) | 0 | 2, 3 | 15, 10 | 385, 320 |
| No `SET` is blind under an open promise, and a waiting one returns to blind | 0 | 3 | 27 | 230 |
| The lead is at least eight prepares (kept) | 0 | 1 | 13 | 208 |

At 20 ms a proposal takes about 50 ms, so twelve loops that each need a turn exceed the timeout. No backoff can change that. Forwarding a contended key to one loop would, and was not built.
Neither was letting a waiting `SET` count as overwritten by another's proposal, which forwarding would replace.

## Smaller decisions

- **A key with only a promise is a tombstone of version 0.** Storage, repair and transfers then need no new kind of record, and a prepare is an ordinary store.
- **The promise is part of the version that a query names as known.** A replica with another promise sends its record, so the reply `MATCHED` hides none, and the wire format did not change.
- **Every proposal queries first.** Skipping that on a busy key saves one of three round trips, but a batch without a change must query anyway.
- **`RESETEVENTTIME` lowers every floor under which a report gets `ERR`,** also one within the limit on event times. The design reset only those beyond it, which left five minutes without a remedy.
- **A header read that needs the disk checks the purged round again.** The model merges and reads in one step. A review found that a purge can erase the promise in between, and two `INCR`s then returned 1.
- **An overwritten batch fails only in part.** A report that is ahead is blind whatever the ballots are, so it can still make a raced write `UNCERTAIN`. The requests from the batch's first `SET` on, and reads of a settled base, succeed.
  Splitting such batches beforehand on keys with reports was built and deleted. It first caused a livelock of `SET`, `GET`, `DEL`, and then failed 4,587 commands of a pipeline of 3,000 `SET`s and `DEL`s, each in a batch of its own.
- **A pooled batch must drop its links.** A spare batch kept its neighbour in the hash bucket, and through it the large value that a conditional write had read. A model tester ran a 512m node out of heap in a minute that way.
  The simulator has no heap, and could not find it.

## The rules of 0.7.0

### The record

A version only orders the records of a key. Everything else is in an optional extension of the header, which a key
with only blind writes at cluster time lacks.

| Field | Meaning | Without an extension |
|---|---|---|
| Promise | The highest ballot that was prepared for the key. It is **open** while it is above the version. | None |
| Floor | The key ignores reports up to this time. | The version |
| Event time, write time | For `GETRECORD` and `restore --match` | From the version |
| Type | A string, or a hash, whose value has a floor for each field. The key's floor is at least the highest of those. | A string |
| History | The version of the last blind write, and the ballots of up to 32 changes since: the last of each data loop within 10 s | The version |

Replicas merge every store. The higher version wins, and keeps the higher of the two promises. So
repair and moves copy promises with the records, and need no step of their own.

### Retries

A store that has missed its votes is on some disks, and another proposal may build on it. Before it evaluates a command
again, the coordinator therefore looks for its earlier attempts in the history:

| The history shows | Outcome |
|---|---|
| An attempt, or a change that descends from one | The command has taken effect, with that attempt's reply. |
| A later blind write | A `SET`, and what follows it in its batch, counts as made just before that write. Any other write is `UNCERTAIN`. |
| No longer every change since the attempt | `UNCERTAIN` |
| Anything else | The command has not taken effect, and runs again. |

So without any fault, a proposal can end `UNCERTAIN` only if it loses a race against another one, and a blind write
follows before it has found out. That takes a report whose event time is ahead, or a stall or syncs that outlast the lead of its ballot.

A job's write also has a request id, which the history keeps, so that it can be sent again.

### Contention

A coordinator that finds another's promise open polls until it closes, and outbids it only after several times the
duration of a prepare. Of those that prepare at once, the one that has waited longest wins.

The ballot of a conditional write is ahead of cluster time by 1/64 to 1/32 of the request timeout: 28 to 56 ms by
default, and up to eight times that while syncs are slow. Its floor is not. A `SET` or a report of that key within this
time is a proposal too, and so keeps the history that a racing coordinator needs.
