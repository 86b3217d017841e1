# A backup held refused writes, and lacked keys that existed throughout

**Found by** a model tester of suspected bugs, on real processes. The [journal](../jobs-on-proposals.md#backups) had named the first half as a price, but no test or list had it.

**How it showed.** Clients at three nodes raced for 300 keys during `backup create`, with no fault. After a restore, 6 to 9 keys had a value whose `SET NX` had returned nil. With `DELEX IFEQ` against `SET IFEQ`, 3 to 10 keys were absent.

**Cause.** A replica keeps an accept that misses its votes, until the winner's arrives. A backup read one copy, long after its catch-up, and dropped a tombstone without a second look. The design predates conditional writes: a blind write on one replica was at worst a write that had not finished.

**Fix.** A backup now holds only what a read could have returned.

1. After reading a page, the node asks another voter for the fingerprints of its records without an open promise (`UnsettledKeySearch`). That includes tombstones, and the header pages of incremental backups.
2. A record counts if two racks without a pending node hold it. So a node that is handing the range off asks both peers.
3. Every other key is read by quorum (`ReadRecord`), and so is a record that has changed between the header scan and the read of its value.

The request is new, so it needs feature level 6. Until then an upgraded node reads by quorum every record that has a promise. That leaves one case during the upgrade: a blind `SET` that only this node has, and that ends as `NOQUORUM` after a proposal has outbid it.

**Rejected.**

| Option | Why not |
|---|---|
| Read only keys with an open promise | A node that is cut off after its prepare has a closed promise, and the losing accept. |
| Compare only the records of proposals | It misses that blind `SET`, and a late report that the other replicas ignore. It would have kept backups of blind writes as cheap as they were. |
| The block hashes of repair, which need no new message | Their reply lists the peer's records in differing blocks, so a block that the peer lacks entirely looks like an equal one. Forcing a list fails for hash tags of over 32 keys. |
| A plain `GET` for the keys that differ | It hides permanent tombstones. And a read between two writes of a batch gets the version of the last one, so the next incremental backup would have reused the earlier value for good. |
| Not storing an accept that is outbid | The cut-off node's accept is not outbid there. |

**Other readers of one copy.** `restore --match` and the whole restore read only backups. `export` and `SCAN` decide by a quorum. Repair, moves and takeovers merge, and the winner has the higher ballot.
`recover` merges too, but cannot be fixed for the case that only the cut-off node remains: its disk is the same whether the others received its accept and acknowledged it, or chose a rival. That is now part of the [accepted loss](../../docs/guarantees.md#where-data-can-be-lost).

**Cost.** A second node scans every header, and sends 8 bytes per key. Three nodes on four shared cores had 1.5 million values of 200 bytes, and no clients. The releases alternated four times; CPU is that of all nodes.

| Backup | 0.7.0, s | Now, s | 0.7.0, CPU s | Now, CPU s |
|---|---|---|---|---|
| Full | 8.9, 8.5, 8.5, 8.3 | 10.9, 8.5, 8.9, 9.0 | 19.7, 17.7, 18.0, 18.8 | 24.5, 20.4, 20.0, 19.9 |
| Incremental, nothing changed | 2.1, 1.6, 1.7, 1.9 | 2.7, 3.2, 2.8, 2.7 | 2.5, 1.8, 1.8, 2.0 | 4.5, 4.7, 4.5, 4.2 |

A task fails, and goes to another replica, if its node loses the range or both peers; before, it needed peers only at its start.
The quorum reads need cluster time. While a range moves in two racks, or in one while another is down, all its keys are read by quorum.

**Tests.** `RefusedWriteBackupTest`. The simulator missed the bug because its backups read only keys with blind writes. `ContendedBackupClient` now backs up strings and hashes while they get conditional writes, and adds what a restore would load
to their histories. With the fix removed, for all keys or only for hashes, the linearizability check fails within 140 contention seeds. It did not find a trusted tombstone in 120, since its workload has no `DELEX IFEQ`; the directed test does.
