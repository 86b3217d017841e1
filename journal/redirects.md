# Redirects and the order of writes

## Problem

0.4.0 redirected only reads and `SETNEWER`, by replacing their replies ([client-limits.md](client-limits.md)). A pipelining client that only
sent `SET` therefore stayed on a stopping node until its connection closed. ioredis resends unanswered commands to random nodes. If none was
unanswered, it does not even reload its map, and sends that node's slots to random nodes for good. The rule also needed a hash map of all
unanswered keys, which cost 0.5 µs per request.

## Options

| Option | Result |
|---|---|
| Run a `SET` and replace its reply | Not built: it would be applied twice, around another client's write. |
| Redirect everything from a stopping node, as Redis does | Not built: every command in flight is then replayed, and any of them can be overtaken by a newer one. |
| Redirect one command before it runs, and all later ones of its slot (chosen) | Below |

The last command of the input is preferred, so that its successors can only be those still on the network.

## Measurements

`ioredis-restart.js` wrote five `SET`s per new key from 8 writers while three nodes restarted in turn. Each cell has the keys that kept an older value
despite five `OK`s, in three runs of 5,000 to 30,000 keys on a busy shared host. Valkey ran with `appendfsync always`.

| System | Five `SET`s at once | 1 ms apart, none awaited | Keys with an error |
|---|---|---|---|
| 0.4.0 | 14, 1,274, 1,177 | 3, 9, 10 | 0 |
| This design | 0, 0, 0 | 0, 3, 1 | 0 |
| Valkey Cluster, three primaries | 7, 14, 6 | 6, 5, 9 | 16-41 |
| Valkey Cluster with replicas, and `CLUSTER FAILOVER` before each stop | 0, 0, 0 | 0, 0, 0 | 0 |

We attribute the rest of the second column to the library, without having traced it: after a reload it sends a key's next `SET` to the new node while
the previous one is unanswered on the former node. Valkey's failover holds all writes for a moment, and its commands take microseconds rather than a quorum round.

## Recognizing the client

A connection on which ioredis already chooses nodes at random never shows an unbroken run of local keys, so it counted as a plain client's.
`NodeSubsetDetector` tests instead whether the keys avoid some nodes altogether. With three nodes that takes about a hundred keys. A client that
uses only a handful of different keys cannot be recognized by either test.
