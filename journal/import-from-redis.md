# Importing from a running Redis

## Options

| Option | Verdict |
|---|---|
| Replicate with `PSYNC`, or parse `DUMP` | It gives a snapshot, but needs a parser for every encoding of every release, and managed services forbid both. |
| `SCAN`, then ordinary reads | Chosen. It needs only read commands, and shares the writer of `import`, whose late writes cannot replace newer ones. |

## What ordinary reads can get wrong

- **Clocks.** An absolute expiry would inherit the error of the source's clock. So the command reads the time to live, with the value in one transaction, and adds cluster time.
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
**What leaves them idle is unknown.** Each connection awaits a whole window of 64 KiB before it sends the next, and the window of a data loop may bound it too. Try `--connections 24` first, and then a sliding window in `RetryingPipeline`.

Two savings were estimated from the profile and not built. The write could skip its query, for about a tenth of the CPU, but that query also checks cluster time with another rack. One ticket for all absent keys could save a fifth, but its request id would no longer exceed each key's version.
Conditional writes would need such a saving to get from 34% to 40% of `SET`.

Of 25 generated variants of a file with a hash, none was misread. The error for `NaN` now names its field, and that for a JSON array the command that converts it.
