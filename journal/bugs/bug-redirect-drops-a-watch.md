# A redirect between WATCH and EXEC lost an update

**Found by** a model tester of clients. 0.7.0 has it.

**How it showed.** An ioredis `Cluster` ran `WATCH`, `GET` and a block, while another connection set the key. When the key's node got SIGTERM, all six of its clients committed over that write. phpredis did the same, also in a join.

**Cause.** `WATCH` was never redirected, and every other command was redirected whatever the connection watched. So the redirect always fell inside a transaction, and the library ran the block on a connection without the watch.

## Each way to move a client, and what it does with a watch

| Mechanism | Now |
|---|---|
| `MOVED` for the watched slot | Never while the connection has a watch, valid or failed |
| `MOVED` for another slot, which reloads the whole map | The same. A command that should follow an earlier redirect waits or is refused. |
| `SMIGRATED` | Withheld, and sent directly after the `EXEC`. The periodic check alone would almost always find a busy client in a watch. |
| The end of a stop closes the connection | The drain counts watches, and waits for them up to its 7 s. |
| A periodic reload | Cannot be seen. So a misrouted `WATCH` is redirected at once, which moves the slot between two transactions. |
| A redirect of a repeated `WATCH`, whose target would miss the changes since the first | `NOTREADY`, and the watch fails. The next `WATCH` is redirected. |

That early redirect starts a reload itself, and a node with an older map could move the slot back. So the `WATCH` first waits until the connection has misrouted for 0.5 s, and is then checked again.
It also waits during the 0.5 s between the announcement of a stop and the first redirect, in which the peers' maps already omit the node.

## Options

Twelve clients of each kind ran transactions without a pause, each of which had to return nil. The table counts those that committed, in one run each.

| Run | ioredis | ioredis with a reload every 5 s | phpredis, six clients | node-redis |
|---|---|---|---|---|
| 0.7.0, three joins at once | 0 | 9 | 4 | 0 |
| Fixed, three joins at once | 0 | 1 | 0; three processes died | 0 |
| Fixed, rolling restart, three runs | 0 | 0 | 0 | 0 |
| Fixed, one node cut off for 12 s | 0 | 0 | 0 | 0 |

- **Only suppressing redirects** is safe for a client that never reloads. With the recommended reload, each moved slot would still lose an update, as in the first row.
- **Redirecting `WATCH` early for every library** failed. node-redis pins a transaction to one node's client, where `MOVED` is an exception: 530 and 1,725 calls failed in two rolling restarts, and three clients never recovered from a push that the library did not apply.
  Libraries that name themselves and pin transactions now keep their map as before, and the same run has no error.
- **Refusing an unwatched block on a slot that has just moved** would close the rest. Rejected by reasoning: it fails every ordinary block in each restart, and the new node cannot tell the two apart.

**Cost.** One `WATCH` per change of the map waits 0.5 to 1.2 s, and holds up its connection; the longest transaction took 1.6 s in a restart and 2.9 s in the joins. An abandoned watch keeps its connection from all redirects, and makes a stop last 7.5 s.
phpredis is redirected sooner, so it meets [its crash after several joins](../cluster-port.md#phpredis) sooner; that is presumably why the three processes died.

**What remains.** A reload between a change of the map and the next `WATCH`, and a broken connection; see [the manual](../../docs/clients.md#watch-in-cluster-mode). The manual first said that libraries which pin a transaction cannot lose its watch. A model tester of this fix showed that redis-py 7.4 does after a crash, 5 to 7 times among 16 threads, because it retries on a new connection. No server takes part in that.
After a closed connection, Lettuce, ioredis and node-redis lost it too. In about 80,000 transactions of all six libraries through two restarts, a join, a cut and a node that shed its slots, that tester lost none.
With pipelines on the same ioredis client, a join lost 6 of 13,676.

**Tests.** `RedirectTest.redirectsNoCommandBetweenWatchAndExec`, `redirectsAWatchSoonAfterAJoinAndAbortsTheBlockBehindIt`, `repeatedWatchFailsInsteadOfMovingToANodeWithoutTheFirst`, `stoppingNodeWaitsForAnIdleWatch`, `pushesTheMapOnlyAfterAWatchHasEnded`.
`blockFailsAfterItsLibraryHasMovedItToAnotherConnection` is expected to fail.
