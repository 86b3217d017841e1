# Never wait for memory that only a client can free

## Problem

The client buffers reserved predicted sizes, and a slow client could hold them for a minute. Each resulting deadlock or starvation had got an exception: an exemption for slow readers,
a queue of blocked readers, a count of what had overtaken the first waiter, upload rates, and the splitting of padded arrays. Four known issues remained, and two of the fixes had caused the next bug
([H61](bugs/bug-H61-slow-readers-fill-the-buffers.md), [H62](bugs/bug-H62-large-command-starves.md), [H75](bugs/bug-H75-slow-upload-blocks-others.md), [H81](bugs/bug-H81-uploads-starve-a-large-command.md)).
All have one cause: a waiter depended on another client.

## Options

| Option | Verdict |
|---|---|
| Close the largest client, as Valkey does | The least code, but it disconnects redis-py pipelines that work today, and leaves their writes uncertain. |
| Let the first waiter exceed the limit by one command, as Kafka does | Ordinary overload would then take half of the heap, and slow clients would still hold the rest. |
| **Move incomplete requests and unread replies to a file** | Chosen. Every wait then ends by the node's own work, so a first-come queue needs no exceptions. |

## Decisions

- **One file with blocks of 16 KiB,** not one per connection, because the client port has a fixed share of the descriptors. One thread does all its I/O in order, so a read sees earlier writes without a lock.
- **A spilled request is collected completely, and then waits for its exact size.** Until then it holds no heap.
- **The estimate of an `MSET` stays, to pace uploads.** The plan was to count only actual bytes. On paper, 100 uploads of 32 MiB then all begin, nine in ten end up in the file, and that overflows where a queue serves them all.
- **A full or failing file closes nobody.** Replies leave the heap only after their write has succeeded, so the node falls back to waiting. An upload whose write fails gets `OVERLOADED`.
- **A client that reads is paced by its replies.** Only one that reads nothing may run further commands while it has replies in the file. Otherwise every download over a slow link would go through the disk.
- **Small commands bypass the queue in a pool of their own,** a quarter of the buffers. So they cannot keep the first waiter out, however many they are. A connection returns memory to the main pool first.

The buffers, that pool and the unparsed input take at most 1.5 times the budget, where the exemption allowed twice. One padded or deadlocked command can still exceed that, and runs alone.

The budget lost a third of its lines, but the file adds about 700, so the code has grown. The estimate was a saving of 700.

## Results

Three nodes with `--memory 512m`, whose buffers have 32 MiB, shared three vCPUs of a busy machine with a Python client. The releases took three turns, and each sent the measured command three times.

| Other clients | Measured | 0.6.0 | With the file |
|---|---|---|---|
| Four read 21 MB at 640 KB/s | An `MGET` of 21 MB | The first had no reply in 12 s | 0.02-0.39 s |
| 16 upload 7 MB at 1 MB/s | An `MSET` of 21 MB | `OVERLOADED`, or no reply in 12 s | 0.14-0.51 s |
| | Three pipelines with 60 MB of replies, sent before reading | All refused in part, or closed | All served in 1-2 s |
| 1,200 send `SET`s of 36 KB | A `SET` of 7 MB | `OVERLOADED` | 0.4-1.8 s |
| 60 send `SET`s of 1 MiB | The median `SET` of 50 KB | 77-148 ms | 29-40 ms |

In the last row the writers finished 2,449, 3,403 and 3,061 values with 0.6.0, and 1,997, 2,416 and 2,916 with the file. Against the preceding commit, and without the other rows before it,
they finished 3,110 and 3,355 without the file, and 3,706 and 3,416 with it. The 1,200 connections finished 54,183 and 50,856 against 44,205 and 59,024. So we claim no change in the rate.

## What remains

- No test covers a write of the file that fails midway, a failed read, or the padding of unread replies against a connection's limit. A model tester ran a full volume and TLS on real processes.
- A read that finds an unexpectedly large value still starts again or waits within its deadline. That is memory of running operations, which the file cannot take.
- An inline command holds 64 KiB from its 4,096th byte on, and is not spilled. Only the stall limit frees that.
- Uploads that announce a value and then stall are admitted in turn, and each holds its reservation for 0.2-0.4 s.

## The rules of 0.7.0

### Overload

An overloaded node slows its clients instead of refusing them. While a command waits, the later ones of its connection wait too, and
its timeout has not begun.

A node admits only as much work as keeps the replicas' latency far below the request timeout, and gives busy connections equal shares of it.
The client buffers are shared in the same way. Large commands wait for them in arrival order, and small ones pass those.

A command gets `OVERLOADED` in four cases:

- The queue in which it waits has not moved for 5 s.
- It reads an unexpectedly large value, and the buffers have no room within half of the request timeout. That affects `IMPORTRECORD`, and a read or conditional write that a write of its key, or of a later read's key, follows in its pipeline. A write that is being retried gets `UNCERTAIN` instead.
- It needs the temporary file, which is full or cannot be written.
- Its pipeline has no room for more replies, and the client has read none for the stall limit. All later commands are refused too, so that the client can finish sending.
  It must then begin to read within 2 s. The connection closes after the last reply.

The code also answers a late write that is dropped because its client seems to have closed the connection.
Without a quorum, any command that waits for room for its arguments gets `NOQUORUM`, even a long `ECHO`, so that the commands behind it meet their deadline.
An administrative command that has run gets `UNCERTAIN` instead, if its reply finds no room.

### Keys without a majority

The first request to replicas that lack a majority waits for its deadline. Later ones still ask them, but fail as soon as only DOWN nodes have yet to answer, within a few milliseconds.
So they do not delay the other replies of a pipeline. The error is `NOQUORUM`, or `UNCERTAIN` for a write that was sent, such as a `SETNEWER`. Each data loop learns this by itself, and forgets it
at the next success or after a minute without such a request. A `SCAN`, and a request to a silent node that is still UP, always wait.
