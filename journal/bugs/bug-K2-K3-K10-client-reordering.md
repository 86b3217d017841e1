# K2, K3 and K10: libraries reorder or repeat writes

**Found by** the project's model audits and measurements; see [redirects.md](../redirects.md) and [client-limits.md](../client-limits.md). All three stay open, in the narrower forms below.
`SETNEWER` is immune to all of them, and plain mode to K2 and K3.

## K2: ioredis sends a new write ahead of redirected ones

It changes its map at the first `MOVED`, and sends new commands to the target before it has read the later ones.

**Attempt.** The node held the redirects of ioredis until none had followed for 10 ms and all replies between them were complete, for at most 100 ms, and then wrote them together.
Three ioredis processes wrote five `SET`s per key, 1 ms apart and unawaited, through 15 graceful restarts of three nodes, on a host with a load of about 70. One run each:

| | Keys | Kept an older value |
|---|---|---|
| Without the hold | 334,953 | 17 |
| With it | 373,123 | 10 |

That is within chance, and the hold stalls every reply of the connection, so it was removed. The remaining keys were not traced.

**Second attempt, after Valkey's failover.** The first one still served other slots between its redirects. Now a stopping node ran nothing after its first redirect, finished the earlier commands, paused for 20 ms, and then
redirected every command at once. Four ioredis processes wrote as above through 18 restarts per run, at a load of 130 to 165. The first two runs were simultaneous.

| | Keys | Kept an older value |
|---|---|---|
| Present rule | 530,882 | 23 |
| Drain, pause and redirect all | 538,422 | 12 |
| The same, with each attempt traced inside ioredis | 327,357 | 14 |

In all 14, the stopping node ran none of the key's writes, and the library sent a new one to the target while an earlier one still awaited its `MOVED`. In 13, it had already repeated the key's first write there.
A pause only postpones that window: after it, each slot still changes its node at its own first `MOVED`, while the next write is on its way. The window is one round trip, so Valkey's zero on a quieter host is presumably its shorter one; Valkey was not run again.
The gain is not clear of chance, and it replays every command in flight, so this was removed too.

**Why no node can close it.** The target gets `SET k 5` and then `SET k 3` on one connection, exactly as from a caller who meant that order. The former node could prevent it only by never
redirecting while a command of the slot is on its way, which it cannot know; or by never redirecting, after which ioredis meets a closed port and resends to random nodes, which reordered up to 1,277 keys per run.

**No redirect is provably safe.** The cause is the client's change of map, of which the redirect is only the trigger. Whatever the node knows when it writes a `MOVED`, the client can send `SET k 1` to it before reading that reply,
and `SET k 2` to the target just after. The node then has three choices for the first write:

| Choice | Failure |
|---|---|
| Redirect it | It is repeated after the second. |
| Run it | It races the second at another coordinator, which has no way to learn of it: it may still be in the network. |
| Refuse it | The order holds, but calls fail in every join and restart, against the promise that none does. |

So redirecting only reads, or only with nothing in flight, leaves the race; 0.4.0 redirected no `SET`, and lost 3 to 10 keys per run of this load, where the present rule loses 0 to 3 ([redirects.md](../redirects.md)).
It also strands a client that only writes on a stopping node. A periodic reload changes the map without any redirect. The target could delay a connection's first writes of each new slot until the former node has drained,
but that is a guess at the client's delay, and would stall every cluster client at each change of the map.

## K3: the target changes while a redirect is unread

**Narrowed.** A command no longer counts as a repetition if it arrived in the same input as its identical predecessor, and a loop ends only at the second repetition.

**What remains, and why.** RESP has no acknowledgement of a reply. So a node gets the same bytes from (a) a client that has read the `MOVED`, found its target dead and returned, and (b) one that has not read it yet.
In (b) the later write must not run, and in (a) it must run at some time, or the slot is refused for good. Closing the connection does not retract the `MOVED` in the client's buffer,
and turns the case into K10. The rule takes (b) for (a) after 1 s.
That limit is a choice, since a command that comes back also ends the redirects. Without it, the first command of every slot that a connection was ever redirected for would go to the former target after the slot's return, and fail or time out there if that node has died.
Since [a later fix](bug-write-overtakes-an-unread-redirect.md), the time in which the client is silent does not count, which covers a paused client.

## K10: a resent write

**Fixed:** the first copy running late, after its client has closed the connection ([bug-L16-abandoned-write-runs-late.md](bug-L16-abandoned-write-runs-late.md)).

**What remains, and why.** If the first copy was applied and its reply lost, the second is a `SET` on a new connection, often at another node, with no identifier. It equals a
new `SET` of the same value, which must take effect. The same holds for commands that a library sends to a new node after reloading its map, while earlier ones are unanswered.

The first copy can also still run late if the close does not reach the node in time: in a partition that begins while the write waits in an overloaded node, or if the client does not close at all. Until the close arrives, the node has
received exactly the bytes of a client with a longer timeout, whose write it has promised to run. Only an identifier or a deadline in the command would tell them apart, and no library sends one. `SETNEWER` is that command.

## Tests

Each is expected to fail: `RedirectTest.newWriteFollowsTheRedirectedOnes`, `LateCommandTest.resentWriteTakesEffectOnce`. They imitate the library's steps.
