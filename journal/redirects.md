# Redirects and the order of writes

The recognition of clients, the checksums and the timing below were replaced in 0.7.0 by a [cluster port](cluster-port.md). The measurements of reordering still hold.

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

Valkey's failover holds all writes for a moment, and its commands take microseconds rather than a quorum round.

### The remaining keys

A preloaded script recorded each attempt's node and times inside ioredis. Twelve rolling restarts with `SET`s 1 ms apart left 14 of 306,164 keys with an
older value, 0 to 2 per run. All seven that were inspected had this form, with times in ms:

| Value | Sent to the stopping node | `MOVED` read | Sent to the new node |
|---|---|---|---|
| 1 | 7.8 | 11.5 | 12.0 |
| 2 | 8.8 | 13.4 | 13.5 |
| 3 | 9.7 | 13.6 | 13.6 |
| 4 | 10.8 | 13.6 | 13.6 |
| 5 | | | **13.2** |

The stopping node ran none of them, and the new node ran them in their order of arrival. ioredis changes its map at the first `MOVED`, and sends a new
command ahead of those whose `MOVED` it has yet to read. So this is the library's reordering. Our guess had been a `SET` that overtakes a running one on the
former node; no inspected key showed that. Holding the first `MOVED` for 20 ms would deliver a burst's redirects together, but stalls the whole connection and
does nothing for a key that is written continuously. It was not built.

### A target that changes

A later write ran locally if the target had missed a poll or the slot had returned, and went to a third node if the slot had moved again.

| Option | Verdict |
|---|---|
| Always repeat the first target | A target that is cut off sends the commands back, until the library gives up after 16 hops. |
| Hold the later write, or answer `TRYAGAIN` | The first write can come back behind it. |
| Repeat the target for 1 s after the reply is written, unless a redirected command comes back (chosen) | A command that has come back is the oldest of its slot, so running it keeps the order and ends the loop. |

Since 0.7.0 the later command is [refused](multi-slot-commands.md) instead if the target has failed or the slot has returned.

A checksum of the arguments recognizes that command. A client that takes over a second to read a reply, or itself repeats an identical command before
reading it, can still be reordered if the target changes at that moment.

Two nodes whose maps differed still passed 2 of 423 M requests back and forth five times. A fit node now serves a command that comes back if it is the
only distinct one of its slot that was redirected. Serving every such command would reorder `GET`, `SET`, `GET` whenever the first reply is unread.

## Recognizing the client

A connection on which ioredis already chooses nodes at random never shows an unbroken run of local keys, so it counted as a plain client's.
`NodeSubsetDetector` tests instead whether the keys avoid some nodes altogether. With three nodes that takes about a hundred keys. A client that
uses only a handful of different keys cannot be recognized by either test.

## The rules of 0.5.0

Redirects start 1.5 s after a slot has moved, and 0.75 s if the node sheds load. A stopping node keeps serving for up to 4.5 s while it redirects.

One redirect makes a client reload its map, so nearly all misrouted commands are served. Redirects are at least 5 ms apart, and become
rarer while a client ignores them. To keep commands in order:

- A redirected command has not run, and no later command of its slot runs here if the order of the two matters. For a second after the
  redirect, such commands go to the same node even if the slot has moved again, unless the redirected command comes back.
- A library may still send a new command to that node before it has read the redirects of earlier ones. ioredis does so.
- The node prefers a read to a write, and the last command that has arrived to an earlier one.
- A connection that pipelines dependent commands, such as a `SET` and another command on one key, is redirected only from a node without
  slots, or for a slot that no recent map gave this node. Such a client is choosing nodes at random, which keeps no order.
- A pipeline of Jedis is never redirected, because it would throw.
