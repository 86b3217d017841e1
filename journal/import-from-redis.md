# Importing from a running Redis

## Options

| Option | Verdict |
|---|---|
| Replicate with `PSYNC`, or parse `DUMP` | It gives a snapshot, but needs a parser for every encoding of every release, and managed services forbid both. |
| `SCAN`, then ordinary reads | Chosen. It needs only read commands, and shares the writer of `import`, whose late writes cannot replace newer ones. |

## What ordinary reads can get wrong

- **Clocks.** An absolute expiry would inherit the error of the source's clock. So the command reads the time to live, before and after the value, and adds cluster time.
- **Moving slots.** A key that moves to a server that was already scanned is missed without any error. The command compares each primary's slots before and after, and refuses while one is migrating.
- **Fields with an expiry** would stay for ever, so their hashes are skipped and named.
- **Large values.** A pipeline of 1,000 reads could fill gigabytes of the source's output buffer. Sizes are read first.

## Speed

It copied 7,200 keys/s into three nodes that shared three busy vCPUs with it, in one run. Each key takes two requests and a proposal.

The first parallel `export` scanned one range per connection. With 61 connections on those vCPUs, every page then timed out, and again when it was repeated, until the command failed. It now scans two ranges per host.
With eight ranges, 180,000 keys took 5.5 s, against 7.6 s with one connection.

### On a quiet machine

The rates of 7,000 to 18,000 keys/s were mostly those of shared CPUs and of code that was not compiled yet. On three nodes of two cores, the command before and after one change ran on the same clusters, the old one first:

| Command | Batches of 128, writes of 8 KiB | Batches of 256 KiB with one queued, writes of 64 KiB |
|---|---|---|
| `import`, keys/s | 99,000, 106,000, 103,000 | 105,000, 99,000, 103,000 |
| CPU of the nodes per key, µs | 37, 34, 35 | 31, 33, 32 |
| `export`, keys/s | 381,000, 409,000, 438,000 | 445,000-518,000 before it, 554,000-580,000 after it |

The guess that small batches limited `import` was wrong. The three parts of the change were not timed separately, and neither was its effect on other clients.
The nodes use 3.3 of their 6 cores: 18 µs per key on the data loops and 10 µs on the committers, with a flat profile. So their CPU allows about 185,000 keys/s, and the command's one parsing thread, at 2.3 µs per line, over 400,000.
Too few requests in flight left them idle, since each connection awaits a whole window before it sends the next. Two builds took turns on a quiet machine, with 1 M new keys per run and the command's start included:

| Keys/s | 8 connections, a cluster's first import | 8 connections | 24 | 48 |
|---|---|---|---|---|
| Windows of 64 KiB | 61,000, 79,000, 83,000 | 97,000, 100,000, 95,000 | 118,000, 124,000, 124,000 | 129,000, 124,000, 126,000 |
| Windows of 256 KiB | 93,000, 98,000, 99,000 | 115,000, 114,000, 116,000 | 137,000, 120,000, 125,000 | 121,000, 134,000, 128,000 |

The default is now 8 connections per listed host, up to 32, so no host gets more than a single one did. The larger window gains less, and no longer fits the socket buffers, which an export from 0.6.0 needs. The effect on other clients was not measured.
Both levers end at about 125,000/s, so a sliding window was not built. The data loops then take 19 µs per key, which is 80% of one core per node over the whole command, and would allow 158,000/s.

Two savings were estimated from the profile and not built. The write could skip its query, for about a tenth of the CPU, but that query also checks cluster time with another rack. One ticket for all absent keys could save a fifth, but its request id would no longer exceed each key's version.
Conditional writes would need such a saving to get from 32-36% to 40% of `SET`. More requests in flight do not help: four times the pipeline depth gave 163,000-200,000 `INCR`s/s against 179,000-190,000.
Their profile is flat too: no method exceeds 4% of the samples, and the largest are the cache misses of looking a key up in each of three rounds.

Of 25 generated variants of a file with a hash, none was misread. The error for `NaN` now names its field, and that for a JSON array the command that converts it.
