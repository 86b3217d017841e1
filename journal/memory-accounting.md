# Memory is charged by what is allocated

**Problem.** Model testers ended a default proxy or a node of 2g in six ways, with valid commands and no fault. Each time, memory was reserved by an estimate and allocated by the data.
The same family had been fixed site by site in 0.6.0, and came back with hashes and blocks.

## The rule

An estimate only decides when a command may start. Whatever outlasts a task is charged at its real size to the client buffers first. Without room, the work waits or is divided.

| What | Charged | Without room |
|---|---|---|
| [Arguments](bugs/bug-many-clients-exhaust-heap.md) | By their announced lengths | The parser waits |
| The present value, and for an update [its copies](bugs/bug-pipelined-updates-exhaust-heap.md) | By its length, which the replica reports instead of a value that does not fit | The operation waits, or starts again |
| A result with its own value | During the evaluation | The batch ends before it |
| [Stored attempts](bugs/bug-retried-batch-exhausts-heap.md) | They keep only results | The batch settles its base, and is divided |
| [Forwarded results](bugs/bug-forwarded-results-are-uncertain.md) | At the sender before it sends, and at the home before it applies | The rest of the batch stays with, or returns to, the sender |
| [A reply that is built from a value](bugs/bug-shared-reads-exhaust-heap.md) | When it is the next to be written | It waits |
| [Lists of keys](bugs/bug-long-keys-exhaust-heap.md) | They have fixed limits in bytes | The page or export ends |

A loop computes one result or reply at a time outside the budget, and drops it if it has no room. A new command needs no accounting of its own, unless its reply repeats its data inside a block, or it [retains more than its arguments](bugs/bug-scan-patterns-exhaust-heap.md).

The budget is a quarter of the heap. The bypass pool and the open blocks can each add a quarter of that, and the free units half, or 4 KiB per connection.

## The stress test

`tessaline bench stress` draws a load from each seed. It found two crashes that remained after the testers' scripts passed, both within its first 60 rounds: blocks on values of 8 MiB, and the rule that breaks a deadlock of waiters.
Its first distribution drew a single client in half of the rounds, and found nothing.

A model tester then found three more within 15 minutes: [patterns](bugs/bug-scan-patterns-exhaust-heap.md), [waiting blocks](bugs/bug-waiting-blocks-exhaust-heap.md) and [the keys of `MGET`](bugs/bug-mget-keys-exhaust-heap.md).
Each was state that a waiting command keeps beside its arguments, multiplied by 4,000 connections. The stress test should draw large blocks, patterns, and sizes just below 4 KiB.

Against 0.7.0, `StressIT` ends the proxy with pipelined `APPEND`s, shared `HGETALL`s, blocks of `HRANDFIELD`, and `MSET`s of 3,900 clients. It does not reach the lost race or the export, which have directed tests.

These runs had three nodes, a proxy and the generator on four CPUs of a busy AMD EPYC host. Each process had a memory cgroup: `--memory` plus 640 MiB, or 256 MB for the proxy.

| `--memory` | Seeds | Exits | Rounds with refusals | Peak resident MiB, nodes and proxy | Rounds in which an unrelated key waited over 250 ms |
|---|---|---|---|---|---|
| 1g | 128-155 | 0 | 3 of 28 | 952, 224 | 5, at most 1,162 ms |
| 64m | 200-221 | 0 | 2 of 22 | 413, 217 | 2, at most 1,679 ms |
| 2g | 300-329 | 0 | 4 of 30 | 2,149, 230 | 8, at most 1,817 ms, once with an error |

## Cost for GET and SET

They gain one store of the batch's start time, and a few tests of a field. On a proxy, the free unit falls from 6 to 4 KiB, so an unpipelined `GET` acquires its memory from the shared pool.

`bench fleet --cores-per-node 0 --memory 1g --keys 100000 --rate 20000` gave these microseconds of server CPU time per request, in alternating runs on the same four CPUs:

| Before | After the batches, replies, arguments and pages |
|---|---|
| 107, 104, 101 | 104, 104, 95 |

The host's load changed more than that, so only a large cost is ruled out. The peak rate, proxies and the later claims of running operations were not measured.

## What remains

- **A proxy can still run out of heap.** The same tester ended one with 4,069 clients that pipeline `GETEX` of keys of 3,900 bytes, beside 21 with blocks on values of 8 MiB.
  Each connection may hold about 8 KiB whatever the budget says, and one block may exceed the budget with 24 MiB, plus two more copies while its results are encoded.
  The leads are to keep the results of a local block as objects, and to grant the small value only from a bounded pool. `BufferBudgetTest.allConnectionsHoldAtMostTwiceTheBudget` is expected to fail.

  One fix was tried and rejected. It denied any reservation above half of the budget while the waiters' free units held over a quarter of it.
  That test then passed, and the proxy survived 4 of 4 runs with 4,090 clients, three of them with `OVERLOADED` replies (up to 6,247). But with 2,000 and with 3,000 clients, it still ran out of heap in 2 of 2 runs each.
  Without the change, it did so in one run at each of those counts, and survived one with 1,000. So a fix must be checked at several client counts, and that test is not sufficient.
  A trace of the unchanged code showed that the blocks got their 24 MiB by the ordinary rule, with under 3 MiB of others in the main pool, and not by the rule against deadlocks as in the test.
  In the last two seconds, full collections left 51 to 80 MiB of the 90 MiB heap in use. A check at admission probably cannot suffice, since the small commands grow after it, and a block allocates more than it reserves.
- **An unrelated client can wait over 250 ms.** Thousands of busy connections take turns in slices of 0.25 ms, so a rotation takes up to a second. They also share the queue of the window; which of the two dominates was not measured.
  The evaluations of different keys have no common limit either.
- **Refusals.** [A running operation can still find no memory](bugs/bug-running-operation-loses-memory.md). Updates that need more CPU time than a node has can get `NOQUORUM` before the window has shrunk.
  So do a tenth of the commands of seed 154, in which two nodes update one hash of about 64 KB, probably because that is too large to be forwarded.
- **`--memory` is no limit of the process.** A container needs 640 MiB more, which held in the runs above. Most of a small node's excess is the minimum heap and direct memory that values of 8 MiB need, so counting it would only rename the setting.
- **Races on large values.** In seed 303, a proxy and a node update 20 hashes of 260 KB, and a fifth of the commands get `NOQUORUM`. With 0.7.0, both seeds had more errors.
- **A proxy with TLS** was not measured again.
- **A purge backlog delays unrelated writes.** A separate commit queue was considered, and not built. `RecordStore.write` completes in the order of its session, and callers use that as a barrier.
  One request also packs the records of many clients, so it would have to be split by lifetime where the batch is decoded.
