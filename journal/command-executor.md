# One executor for all data commands

## Problem

Release 0.6.0 ran data commands on three paths: one for a single key, one for several keys, and one for `SCAN`, `RESTOREREPORT` and `IMPORTRECORD`. Each implemented
admission, memory, deadlines and cancellation. A review before conditional writes counted six to nine production files for adding `EXPIRE`, and found
defaults that were unsafe for a new kind of request:

- The single-key path listed the kinds that can undo a later write. An `INCR` would have skipped the [late-write probe](../docs/clients.md#errors-and-retries).
- It let only reads reserve memory for a value. With conditional writes any write can need the present value, a `SET` on its retry.
- `RequestParser` named `mset`, `mget`, `exists`, `del` and `unlink` to predict the size of a command.

## Decision

A command is a `KeyCommand` row: name, arity, effect (read, idempotent write or write), key layout, how the replies of its keys combine, and a parser. The parser
prepares one operation per key and names the format of its reply. It acquires nothing. `INCR` is one line, and a pure function in the core that the simulator runs too.

`CommandExecutor` validates a command and checks for a redirect. `KeyOperation` holds the window, the deadline and the memory of every operation, and answers the coordinator's
questions about its client. Only the way in which operations form a reply differs: `SingleKeyCommand` is its own operation, and `MultiKeyCommand` has a list.

| Mistake in a new command | What happens |
|---|---|
| It omits its effect | It does not compile. |
| It is declared a read, but writes | An internal error before any effect, so the read-only password cannot write. |
| It adds a kind of request | It does not compile until `KeyOperation.readsValue` has a case for it. |
| It underestimates the present value | The coordinator asks for more memory, as for any other command. |

## Options

| Option | Outcome |
|---|---|
| One class for all commands, with a single key as a list of one | Not built. It needs a second object per `GET`, and with thousands of commands in progress each one is a cache miss. |
| Idempotence only in the row | Not enough: `SET` is a report if it has `EVENTTIME`. The row gives the effect, and only an operation that is a report weakens it. |
| An interface without Netty, so that the simulator runs the executor | Not built. The simulator shares the pure functions, and `RandomPipelinesTest` covers the executor through sockets. |

The review expected about 400 fewer lines. That guess was wrong: the client port grew by about 300 lines, which include eight commands, five options and the restart of writes. Most of the old code was the memory accounting
of long `MGET`s, which is needed once however commands are defined.

## Memory for the present value

A node learns the size of a value only when it reads it. A read that finds no room releases everything and starts again through admission, where it waits without a deadline.
`RESTOREREPORT` could not, and got `OVERLOADED` after half a request timeout. That would have applied to every conditional write.

| Option | Outcome |
|---|---|
| Wait within the deadline | Fails as soon as the large values of all running commands take longer than that. On three real nodes of 1 GiB, 60 connections each appended to two values of 3 MiB: 47 of the 120 failed. |
| Give running writes memory regardless of the budget | A pipeline of 1,000 `APPEND`s on values of 8 MiB takes 8 GB. |
| Withdraw the later writes of the key too, and repeat them all | A withdrawn `INCR` that succeeds anyway would count twice, unless the coordinator checks for withdrawal before every store and every reply. Rejected as too fragile. |
| Start a write again only if it has stored nothing, and no later write of its key has started | Chosen; none of the 120 failed. The coordinator says whether it may be applied. Later reads of the key start again behind it. |

A conditional write reserves the connection's estimate before it starts, as a read does, so only the commands that are running at the first large value are affected.

That was not enough for two `APPEND`s of the *same* key per connection: the second kept the first from starting again, and 15 of 120 failed. So a write now waits for the
first conditional write of its connection, which costs each connection one delay in its life, and none failed. While commands wait for memory, the same holds until the connection has read 16 values.

A write that still cannot start again waits within its deadline, ahead of the queue while its connection holds less than a quarter of the buffers.
That remains a [cause of `OVERLOADED`](../docs/commands.md#overload), for a connection whose values suddenly become large.

Two bounds belong to the coordinator. `DEL` does not load the value. A batch ends at 16 MiB of new values, since each folded `APPEND` copies the whole value.

## Cost

The client port alone, over a service that answers at once: CPU time of the data loop per key in ns, with pipelines of 500 keys and values of 512 bytes. These are five alternating runs
of the commit and its parent on a busy machine, as median and range. Allocation per command is unchanged.

| Command | Before | After |
|---|---|---|
| `GET` | 777 (742-863) | 781 (757-835) |
| `SET` | 820 (775-946) | 862 (813-895) |
| `SETNEWER` with `EX` | 1,083 (1,034-1,273) | 1,147 (1,063-1,210) |
| `MGET` of 50 keys | 503 (479-594) | 520 (499-531) |

The ranges overlap. If the differences are real, they are at most 0.6% of the 10-12 µs that a request costs three nodes.

## Checks

`RedisDifferentialIT` compares the new commands with Redis 7.0, which lacks `IFEQ`. A single run of 10,000 random `SET`s with `IFEQ` and the other options, in RESP2 and RESP3, found no difference from Valkey 9.1.
`ConditionalWritesIT` runs the races on real processes, and fails on any error reply. It found two causes of `UNCERTAIN` without a fault, both in the length of the key's history of changes.
