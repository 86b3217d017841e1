# Audit of the promises

These are model-performed audits, one per release. Neither auditor had written any of the system. The first wrote a client,
workload and checker of its own, [`bench audit`](../docs/fault-testing.md#the-independent-audit). The second read the changes
since 0.1.0 to the core, storage, transport and command handling, extended that check, and wrote the fixes of findings 11 to 13
and 15, which nobody else has reviewed.

A **call** is one key of one command. A complete `SCAN` or `export` counts as a read of each of 10,000 preloaded keys.

## Runs for 0.2.0

Scenarios ran on 18 shared vCPUs or on virtual machines of 8, with `--memory 128m` unless stated. Runs with 576m use ZGC and
the warm-up, and all but `overload` had `--bulk-keys 300000`. The server is the same in 7bbe6ef and 89eeb56.

| Pass | Commit | Runs | Calls | Keys with no legal order |
|---|---|---|---|---|
| First | c2bc1c0 to 2daccee | Twelve, four of them with 576m; all passed | 11,276,233 | 0 |
| Power loss, with `O_DIRECT` left on the log | 2daccee | Nine virtual machines of 2 vCPUs | 907,897 | 0 |
| Rolling upgrade from 0.1.0 | 2daccee | One rack stayed old for 2 minutes, while an old and a new node joined. No call failed. | 1,171,827 | 1,557 |
| Final | 7bbe6ef, 89eeb56 | All eleven scenarios, and `crashes`, `overload` and `table-loads` again with 576m; all passed | 12,252,039 | 0 |
| Final power loss | 7bbe6ef | Nine virtual machines of 2 vCPUs | 879,456 | 0 |

All 1,557 keys of the upgrade are deleted or expired reports that a late or repeated one brought back. Old nodes still purge
those tombstones, and the changelog promises that fix only once every node is upgraded. Clients used upgraded nodes only.

Eight runs of the final pass first ended before any call (finding 15). [testing.md](../docs/testing.md#results) has the
simulator's 100,000 new seeds.

## The check can fail

The workload now has 70,000 more keys, so that ranges fill chunks and reads reach the caches, and 2,000 retired reports.
The controls show that it reaches the new code.

| Control | Result |
|---|---|
| Doctored copies of the final records, in five ways | 15,000 of 15,000 rejected |
| A checkpoint that does not update the value cache, in `restarts` | 86 keys with no legal order |
| A table load that drops one record in 1,000, in `table-loads` | 5 keys; 4 with unequal replicas |
| The server of 0.1.0, which purges reports' tombstones, in `clock-jumps` | 1,761 keys |
| Power loss of six nodes whose syncs and `O_DSYNC` were disabled | 2,996 keys |

## Promises and evidence

Counts are from the final pass, and in the second row from the final power loss. Each of these promises held.

| Promise | Evidence |
|---|---|
| P1: an acknowledged write survives a node's loss, a join or a leave | 4,528,513 acknowledged writes; every key read back with one rack killed |
| P1: also a power loss | One node, three joiners, and five times all nodes, during 309,789 acknowledged writes. Four losses found every joiner with 81 to 549 ingested files and 5 to 23 unfinished ones. All 46 restarts were intact, and each rack ended with the same 141,927 records. A preloaded library cleared `O_DIRECT`, because the injected loss keeps such writes. |
| P2, P6: no stale read; each key is linearizable | 6,949,720 successful reads, also with clocks 10 hours apart |
| P3: without a majority, an error by the deadline | 2,837 of 2,837 calls, the slowest after 1,803 ms against a timeout of 1,800 ms |
| `NOQUORUM`, `TRYAGAIN` and `CLUSTERDOWN` mean not applied | 734,981 refused writes, none with a visible effect |
| P4: a restarted node is not its earlier self | The generation rose in 124 of 124 comparisons. A wiped, copied or rolled-back node stayed unready with one witness. |
| P5: one token map within 30 s of healing | At most 1,370 ms in five partitions, at 6 nodes |
| S2: no flapping in pauses of 2 s | No DOWN verdict in six pauses; a pause of 25 s caused one |
| S3: five join while two leave | `moves`: every call served, and equal digests afterwards |
| Served with a node or rack down, paused, cut off, restarting, rebuilding or full | 2,014,723 of 2,014,723 calls in 51 windows |
| A table load equals a merge; replicas converge; a former owner keeps no copy | 438,435 keys had exactly three equal copies after `moves` and `table-loads` |
| Pipeline order on one key; multi-key commands are atomic per key | Constraints of every search, also for writes of 256 KiB, which need admission |
| `SETNEWER` keeps the latest event time; a later `SET` or `DEL` takes effect | 1,953,930 acknowledged reports |
| No late or repeated report undoes a `DEL` or an expiry, or extends one | 2,000 keys in every run; but see finding 14 |
| `RESTOREREPORT` undoes a `DEL` | 15,882 acknowledged calls |
| A key expires within the clock error, and stays expired | 108,483 expiring writes |
| `SCAN` and `export` return each lasting key once | 131 scans and 16 exports, also during moves |
| A deleted key does not return | `purges` and `clock-jumps` |
| Values of 0 bytes to 8 MiB; overload is refused and passes | `overload`, with both memory sizes |
| A corrupt disk is rebuilt; a full one acknowledges nothing | Eight kinds of damage; 208,114 storage failures with two racks full |

Only the authors' tests cover the other promises. The audit did not run them, apart from the random schedules and
`DiskFaultTest`.

| Promise | Check |
|---|---|
| P1: which disks hold a write when it is acknowledged; S3: no write skips a new owner | The simulator's random schedules |
| S1, and P5, S2 and S3 at scale; liveness never moves data; the datagram limit | `ThousandNodeTest`, `FailureDetectionTest`, [scaling.md](../docs/scaling.md) |
| A first report survives a tombstone that is being erased | `DeletedKeyScenariosTest` |
| Catch-up costs what was missed; a cursor from before a load is refused | `CatchUpTest` |
| `recover` keeps the newest surviving record | `RandomDisasterTest` |
| Directories of 0.1.0 open; the scrub; a start on a full disk; a failed sync | `StoredFormatIT`, `ScrubberTest`, `DiskFaultTest`, `FailedSyncIT` |
| The warm-up | `WarmUpIT`; the final pass also ran through warm-ups |
| Replies match Redis; limits; stock clients, slot hints and `MOVED` | `RedisDifferentialIT`, `RespServerTest`, `StockClientsIT`, `RedirectPolicyTest` |
| Credentials and TLS; metrics; `import`; settings | `SecurityIT`, `MonitoringIT`, `AdministrationIT`, `StartSettingsTest` |

## Findings in 0.2.0

Findings 11 to 14 came from reading the code. No scenario reached them.

| | Symptom | Cause | Resolution |
|---|---|---|---|
| 11 | A replica acknowledged records without storing them. | A checkpoint cached versions, its flush failed, and the reopened tables lacked the rows. An erasure invalidates only ranges that have rows, so when the range arrived again, its records looked present. | A reopening empties the caches. `DiskFaultTest` failed before that. |
| 12 | The warm-up ended the node with exit code 70. | It subtracted 2000 from an ephemeral port, which can be as low as 1024, and caught only I/O errors. | Fixed; checked with a script in a network namespace, and by no kept test |
| 13 | The warm-up filled a disk of 40 MiB, as it would the space that `RESERVE` frees. The structure review suspected this. | No check of the free space | Skipped below 1 GiB; checked with a script, and by no kept test |
| 14 | Not reproduced: a repeated report can bring back a deleted key that has held a report. | A `SET` takes the report history from its query. One that is concurrent with the first report replaces it without that mark, as did every `SET` of 0.1.0. A later tombstone is then purged. | Not fixed; `docs/commands.md` now states it. A fix must carry the mark through merges. |
| 15 | On some machines no scenario could reach its nodes. | The test's namespaces inherited `arp_ignore=1`. | They reset it. |

## Changes to existing tests

| Change since 0.1.0 | Verdict |
|---|---|
| `churn` starts its leaves when a joiner is a member, not when it listens | Stricter: with the warm-up, the leaves could end before any join began. |
| The slow disk also delays `O_DSYNC` writes | Stricter: it had never slowed the log. |
| `TOMBSTONES_PURGED` exempts permanent tombstones | Narrower, as the promise is. It asks the product which tombstones are permanent, so it would accept too many; `DeletedKeyScenariosTest` still requires empty disks. |
| `DisasterRecovery` accepts a tombstone of the same version | As strict: only for a value that has expired by that node's clock. |
| The slow-clock purge scenario drops the erasing step instead of holding every third step | As strict: it reaches the same state in the new protocol, and now asserts the exact record count. |
| `RequestParserTest` resumes a parser that waits for memory | As strict: it forces the earlier refusal, and the assertions are unchanged. |
| The random workload adds report lifecycles in 30% of seeds | More kinds of request, but fewer register calls in those seeds. |
| `StorageModelTest` adds loads | Stricter, though it skips the change log across a load. |
| All others | New assertions, new cases, changed signatures or shared fixtures |

## The auditor's own mistakes

- The first library cleared `O_DIRECT` only in `open`, but the JVM also sets it with `fcntl`. The descriptor's flags showed that.
- The first `table-loads` took a killed process's files for a new load, so its second kill came too early.

## Not checked

- Anything beyond 11 nodes. Pending ranges were compared once moves had settled, not while they ran.
- Torn sectors, disks that ignore a sync, and a missing directory sync: the injected power loss keeps every create and
  rename that precedes any sync.
- The scrub under load, since it starts after 10 minutes; nodes above 576m; code from the optimizing compiler, which the
  scenarios turn off.
- A full disk during a move, outside the test of finding 11.
- `--require-both-witnesses`, credentials, TLS, RESP3 and cluster clients under faults, and the performance figures.
- The counts of `DEL` and `EXISTS`, and the replies of `TTL` and `RESTOREREPORT`, under faults.

## The audit of 0.1.0

Its passes (d8679e8 to 0061ea3) had 21,056,496 calls, and no key without a legal order. In the last one `overload` failed: one
`GET` of 87,411 got `TRYAGAIN` in the calm phase, probably while it waited behind a large value. Small requests now have a window
of their own. Its controls failed as they should: an old disk taken as intact (209 keys), an expiry that is not recorded (44),
and a power loss without `O_DSYNC` (22,488).

| | Symptom | Cause | Resolution |
|---|---|---|---|
| 1 | One connection ended a 2g node with a heap overflow: small reads, then 110 pipelined reads of 8 MiB. At 128m an export ended two nodes in two racks. | Read sizes were only estimated from earlier reads. | A query now bounds its reply (3a2fb19). |
| 2 | 48 clients with large values ended a node, at 128m and 512m. | Large peer frames had no bound over all connections. | `LargeFrameBudget` |
| 3 | A command above a quarter of the heap got `TRYAGAIN` forever. | Its limit ignored the budget. | `ERR` (afe9bf2) |
| 4 | By reading: a late store could be logged over a newer record. | A checkpoint between two lookups of a key; see [bugs-storage.md](bugs-storage.md). | Proved by `StateLoaderTest`, and fixed |
| 5 | `status` looked healthy with a full disk. | Such a node still votes. | `disk_refuses_writes` (ad5d9d7) |
| 6 | Without a quorum, the last of 64 pipelined reads on a new connection failed after 9.6 s. | The read window began at eight and grew only on success, and a deadline starts with its command. | Failures widen it: 2.4 s for 64 reads, 3.6 s for 1,000. That was still above the timeout, and was fixed later; see [client-protocol.md](client-protocol.md). |
| 7 | Repeating `SETNEWER ... PX` brought back 20 of 40 expired keys, although it was called idempotent. | The version hashes the absolute expiry. | Fixed later; see [setnewer-and-expiry.md](setnewer-and-expiry.md) |
| 8 | `import` counted, but did not restore, reports that had been deleted since the export. | It uses `SETNEWER`. | Fixed later, with `RESTOREREPORT` |
| 9 | A node with a missing or damaged blob file starts as intact, and rebuilds only at the first read of it. | There is no scrub. | Docs corrected; behavior unchanged |
| 10 | With 1g, `moves` had 1 `UNCERTAIN` in 45,520 calls, and the calm phase of `overload` 1,945 errors in 27,599. | Not proved. The two ran together as 17 cold JVMs at a load average of about 90, and both stalled for over 3 s in the same seconds. | No change. Started apart, at half that load and on later code, neither had an error in that phase (1,804,512 calls in all). That fits CPU starvation but does not prove it. |

That auditor's mistakes:

- The limit for an error reply is 2.5 s, to allow for a busy machine. It hid finding 6 until the same 2,403 ms appeared
  twice in the final pass.
- The first forgeries changed a last read that could overlap a write, so some were legal. They now need a read after
  every write.
- The first workload wrote too little to wrap the logs.
- One `full-disks` run is not counted, because the auditor deleted its data directories while it ran.
