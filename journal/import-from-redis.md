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

It copied 7,200 keys/s into three nodes that shared three busy vCPUs with it, in one run. Each key takes two requests and a proposal. That writer would have to load tables to reach 150,000 keys/s.

The first parallel `export` scanned one range per connection. With 61 connections on those vCPUs, every page then timed out, and again when it was repeated, until the command failed. It now scans two ranges per host.
With eight ranges, 180,000 keys took 5.5 s, against 7.6 s with one connection.
