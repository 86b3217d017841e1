# Commands on several slots during redirects

The [cluster port](cluster-port.md) later kept the three invariants, replaced most refusals by a wait, and ended both cases in which a read could overtake a redirected one.

## Problem

One `MOVED` names one slot and one node, and a command on several slots has no single right node. Three bugs came from redirecting it anyway:
[L31](bugs/bug-L31-redirected-command-on-several-slots.md), [L52](bugs/bug-L52-redirect-overwrites-target.md) and the storm [H87](bugs/bug-H87-redirects-and-a-slow-request-in-churn.md).
Each fix had caused the next bug.

## Decision

Three invariants replace those fixes:

1. No redirect names a slot that the node's map gives to the node, or a target that the map omits as failed.
2. A command on several slots is never redirected.
3. A command that may not be redirected, and could overtake a redirected write of one of its keys, is refused.

The refusal is `NOTREADY`. Programs written for 0.6.0 already take that as "not applied, retry", and no library resends after it. `TRYAGAIN` is resent, and a new code would be unknown to them.

## Options

Only the chosen design was measured at scale. The others were rejected by reasoning, except where a row says otherwise.

| Option | Verdict |
|---|---|
| Serve an `MGET` that comes back | Tried: it ended the loop of two commands, and one churn run had no failure instead of 195. But the read can overtake a redirected write, and `MSET` and `DEL` still loop. |
| Follow a redirect without renewing it | The loop ends after 1 s, but a client gives up after five hops, which take milliseconds. A later write of another key can also overtake the command. |
| Follow only at a node without slots | No loop can form there, but the later write still overtakes, and two targets still need a refusal. |
| Hold the command until the write has run | The node never learns when that is, and the connection's later replies wait too. |
| Refuse, and change nothing else | A redirect most often hits a hot key. The key's writes follow it until the client reloads, and most large `MGET`s contain that key. |
| Refuse, and avoid redirecting such a client (chosen) | Below |

## Keeping refusals rare

- **Keys, not slots.** A slot's record has a 64-bit Bloom filter of its written keys and one of its read keys.
- **Each slot's record expires by itself.** Before, any redirect renewed all records of the connection, which would have prolonged refusals without bound.
- **The periodic reload comes first.** A connection that sends commands on several slots gets the 8 s that Jedis already had. With the recommended 5 s it is not redirected at all.
- **A run of 1,024 local commands ends that wait,** since the client has evidently reloaded. Otherwise the wait would long have expired when the client next loads a map that is
  newer than this node's, and its first command would be redirected.
- **Only a read starts a redirect** on such a connection, unless the node has no slots or the client chooses nodes at random. Most libraries then move the slot at once, so no write follows.
- **A stopping node** cannot wait 8 s. It waits 5 s for a connection that pipelines, and has 2 s left to redirect it.

## Measurements

The command is in [faults-through-proxies.md](faults-through-proxies.md#the-first-two-runs-in-full): six nodes, 150,000 requests/s, SIGKILL of one, and its return after 20 s. The two versions alternated on 32 AMD EPYC vCPUs.
The CPUs waited 0.7-1.4 s in all for the host's, except in the first pair, with 16.9 and 5.0 s.

| Version | Failed for lack of the killed node | Failed with `MOVED` | Of those, after the return had settled |
|---|---|---|---|
| 0.6.0 | 7,338; 11,864; 11,988 | 1,142,945; 5,260; 3,219 | 449,664; 5,031; 3,073 |
| This design | 7,769; 8,394; 5,250 | 0; 0; 0 | 0; 0; 0 |

No request was refused. The first run of 0.6.0 stormed before the kill already, and its read-back, which is not counted, never ended. Earlier runs of it had failed 2.4-3.4 million.
A rolling restart of three nodes at 15,000 requests/s failed none of 1,491,063.

Five joins with two leaves ran at 5,000 requests/s with twelve nodes on only four vCPUs, where requests wait for up to 2.7 s and some get `NOQUORUM` in either version.

| Version | `MOVED` | `NOTREADY` | `NOQUORUM` |
|---|---|---|---|
| 0.6.0, one run | 151 | 0 | 11 |
| The first form of this design, which the table above measured; one run | 0 | 12 | 0 |
| The final form, three runs | 0; 0; 0 | 0; 0; 0 | 5; 0; 92 |

The 12 refusals were commands on one key, at a slow joiner that gave up its share twice and took slots again 2 s later. They were probably reads of a hot key behind a redirected read, which were refused too at first.
Now such a read is served, and a node that is merely slow waits for the periodic reload like any other. The later runs did not reach that state, so only unit tests show these two changes.

## Costs and limits

- A client without a periodic reload uses a new node 8 s later, and only if it reads single slots. If all its commands have several slots, it stays on a node that is cut off.
- Such a client can get refusals for a second. So can any client whose redirected slot returns, or whose target fails, within that second.
- With a periodic reload, such a client leaves a slow node after up to 5 s instead of about 1 s, unless a command fails.
- A graceful stop takes up to 7.5 s instead of 4.5 s with these clients.
- A command on several slots can overtake a redirected read, unless it is a pipelined write. Refusing two reads would fail every `MGET` of a hot key, for an order that cluster mode lacks anyway.
- A read of one slot can overtake a redirected read if the slot has returned or the target has failed. An identical read already could, since it looks like one that came back.
- The checksums and the evidence counting remain. A second port for cluster clients would remove them.

**Tests.** `RedirectorTest` checks the invariants with seeded commands and maps, without sockets. `RedirectTest` has the cases of L31 and L52.
