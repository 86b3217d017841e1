# Forwarding the requests of a contended key

## The problem

A key completes one proposal at a time, and a proposal serves only the waiting commands of one data loop. With six
loops on a counter, each command waited for five other proposals, and three of four prepares were outbid. With syncs
of 5 ms or more, or saturated nodes, commands timed out or ended `UNCERTAIN` without any fault. Proxies multiply the
coordinators by a thousand.

## Options

**Forward every proposal of a proxy.** This was the plan, since thousands of proxies that poll and prepare would
livelock. But a forwarded write cannot be hedged, so each node's death would leave the `DEL`s and conditional writes of
all its keys `UNCERTAIN`, quiet ones too. Not built.

**Remember contended keys in each coordinator.** A proxy that increments a shared counter once a second remembers
nothing, and there may be 5,000 of them. Not built.

**Read the contention from the record.** The ballot of a conditional write already leads cluster time by 28-56 ms. So a
record whose ballot is another loop's and still ahead proves a recent proposal from elsewhere. That needs no state, and
is the same for members and proxies. Chosen.

Its price is that every batch still queries before it is forwarded. That query has uses: a failed condition ends as a
hedged read, and the coordinator has reserved the memory for the value that comes back.

## What is not forwarded

- **A batch that has stored.** The plan was to send its attempts along. The coordinator that made an attempt can judge
  it by itself, and once a settled record supersedes it, the batch is free to go. So a proxy does prepare.
- **`SET`s;** see [below](#what-the-first-version-broke).
- **Reports,** which have always been stored blind before they propose, and come from one sender per key.
- **Values above 64 KiB,** which would need a second memory budget with its own queue at the home.

## At most once, and never late

The transport may duplicate a message, and a restarted home forgets what it has run. A deadline in cluster time alone
is too coarse: two nodes may differ by a second, of a timeout of 1.8 s.

A ticket solves both. It names the process, and has a reading of its monotonic clock that precedes its arrival. So the
sender can state a deadline in the home's clock that is no later than its own. The same reading of cluster time covers
a suspended machine, whose monotonic clock stops. The home remembers a batch only until that deadline.

A late copy is ignored, not refused, because an earlier one may have run. For the same reason `OVERLOADED` is recorded
like any other result.

The probe also shows that the home is alive. A ticket is used for two hedge delays, so a death costs the writes of
about 8 ms, and not those until the failure detector's verdict.

## Evidence

Three nodes with two data loops each and the three generators shared three vCPUs of a busy machine. Sixty connections
incremented one key; one run each. A rate is the sum of three generators, and those at the home finish early.

| | `INCR`/s | Median | p99 | CPU per request | Outbid rounds at one node |
|---|---|---|---|---|---|
| Without forwarding | 2,702 | 22 ms | 41 ms | 635 µs | 28,225 of 37,195 prepares |
| With it | 7,087 | 8 ms | 29 ms | 255 µs | 6 of 12,498 |

Later runs on nodes of four cores reached 10,200-11,400 as a sum of three generators, and [about 10,000](../docs/performance.md#conditional-writes-import-and-export) with one. The build without forwarding took turns with them, but
did not finish its counter within the time limit of a run.

Eight mutations cover the rules. The first test of the process id passed without that rule, because the simulator gives
each process another monotonic origin, and so the deadline rejected the batch. Real processes of one boot share the
clock. The test now changes only the id.

Forwarding removes most races from the simulator too, so a third of its seeds drop the probes.

## What the first version broke

It forwarded `SET`s too, and awaited a dead home until the deadline. Both passed 250 seeds. Then two seeds of other
work failed the check that a healthy node fails no request: a `SET` just after another node's `DEL` had gone to a home
that paused or died. The key's later reads timed out behind it as well.

- A batch with a `SET` now stays with its coordinator, and races as before.
- A lease ends the wait after a quarter of the timeout. Simply giving up earlier would let a paused home apply the write
  after its successors. A fixed short deadline would fail a slow disk, so each answer extends the lease.
- With nine nodes on three vCPUs, five writes of 3.67 M calls then ended `UNCERTAIN` after 0.5-0.9 s, probably since their
  home had stalled. So the lease now runs out only if another command waits, or the home is DOWN.
- A read of the batch fails only if its own connection sent a write after it.

One seed in 900 then failed without any fault. During nine joins, a key stalled until a forwarded batch timed out at its
home. Two nodes can each take the other for the home, and each batch then waits behind the other's. Now a loop that has
forwarded a key refuses batches on it, and one with a foreign batch in its queue does not forward.

A forwarded conditional write still depends on its home. The coordinator could fence the home with a higher ballot, but
the history does not say which batches a ballot contained, and on a busy key there always is one. So the simulator now
counts such a failure against the home, which it finds from the repeated messages. That is a narrower promise than
before forwarding.

## A home that only stalls

The audit of twenty deaths still failed, so a build logged the end of each lease. In six deaths on three vCPUs, two leases ended: one at a death, and one at the instant and on the key of the
audit's only violation. That home was alive and UP, and had answered none of eight copies. Seven other batches got their first answer after 350-440 ms, so the limit lay within the tail of ordinary stalls.

| Option | Result |
|---|---|
| Let other clients pass at the end of the lease, and go on awaiting the results | Not built. A command of the same connection must still wait, and most of the audit's pipelines have one. The others would outbid the stalled home. |
| Wait until the deadline | A `SET` or `GET` behind a dead home would fail. |
| Wait while the other commands have half of their timeout left | Chosen. A stall may last 0.9 s instead of 0.45 s; at 1.2 s the node's own clients fail anyway. |

The price is that a `SET` or `GET` behind a dead home takes 0.9 s instead of 0.45 s. Its time for queries grows by its wait, at the expense of the time for its store. With a Maven build on the same
CPUs, answers then came after 490, 541, 590, 670, 863 and 908 ms of silence, and no lease ended. That run still failed at its first death, and was stopped: a plain `SET` and a `SET NX` got `NOQUORUM`, probably in a stall of over 1.2 s.

A review of the code, and of the two checks that excuse forwarded writes, found three defects of the product:

- **A graceful stop could fail them.** A node exited 300 ms after its announcement, whatever it was running. It now returns new batches and waits for the others. Random schedules
  still stop a node at once and excuse that, so `ForwardingStopTest` covers it without any excuse; it fails without the wait.
- **A read in the batch of a dead home failed** if nothing waited behind the batch, since only successors counted as waiting.
- **Writes that the home refused after its lease failed** unless it had refused the whole batch. A refused suffix now runs again.

The simulator now excuses only a call that began before its batch was first sent. The audit accepted any timeout of a conditional write for 2 s, and did not check the calls that were running at the death.
It now checks those, and accepts only `UNCERTAIN`, for a write that overlaps the death or the age of a ticket after it, and a read that precedes such a write in its pipeline.
`LostRaces` can still mistake the end of a lease for a lost race, on a key that also gets blind writes.

The audit still does not pass on three vCPUs, which are saturated: nodes logged means of 350 ms per request, and the machine's load average was 55-90 on 32 vCPUs.

| Run | Result |
|---|---|
| Stopped after seven deaths | 11 failed calls in three of them, all conditional writes or a read beside one. The five that the log shows took 1.2-1.6 s. Leases were not logged. |
| Shortened to eight deaths, with leases logged | 27 answers came after over 450 ms of silence. One lease ended at a live home, after 779 ms, while three spares started and no check ran. The only violation was a `DEL` that timed out at a node which logged no failed forward. |

Most of these calls were on keys that also get reports, which are not forwarded. The next step is a full run with a CPU per node, to separate that contention from the lack of CPU time.

That run passed, on commit 7bbf5808 with twelve shared vCPUs and tmpfs, and with no change to forwarding or the audit. All 7,443,117 calls had a legal order. At the intact nodes 96 lost a race, and no other call failed.
So the earlier failures probably came from the lack of CPU time. Each spare cloned its data, and there were three copies 23-76 s after each death.
A second run, on commit f0b11534, passed too, with 7,447,009 calls, 35 lost races and 23-36 s.

## The rules of 0.7.0

A key completes one proposal at a time. So a coordinator that has lost a race, or finds another's ballot ahead of
cluster time, **forwards** its waiting commands to the key's **home**: one data loop of one owner, chosen by the token.
There the commands of all nodes and proxies share their proposals. A key that one coordinator uses at a time is never
forwarded.

1. The coordinator asks the home for a **ticket**, with its process id and its clocks. Without an answer in two hedge
   delays, the next owner is the home. If none answers, the coordinator proposes by itself.
2. It sends the commands with a **lease** in those clocks: at most half of the request timeout. It repeats the message until the results arrive, and
   extends the lease while the home is UP and the key's other commands have half of their timeout left. If only conditional writes wait, a home that has sent an accept gets more.
3. That process runs the message once, and gives no write a version after the lease. As that ends, it returns the writes without an accept.

If the home fails in between, the writes end `UNCERTAIN` with the lease. A message never has a read and a later write of its
connection, so every read [can run again](bugs/bug-forwarded-write-fails-other-requests.md). The key's other commands at that coordinator then run, and may query until 11/12 of their timeout. Reads alone return from a home that
fails within milliseconds. A home that stops with SIGTERM first finishes its batches, and returns new ones.

A batch is not forwarded if it has a `SET`, a report, the write of a job, or a value or argument above 64 KiB, or if it
has been stored already. Send the conditional writes of a busy key with a larger value through few connections, or some
time out. A data loop holds at most 16 MiB of forwarded commands, and returns the others.
