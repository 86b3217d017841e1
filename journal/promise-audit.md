# Audit of the promises

This is a model-performed audit. The auditor had written none of the system, listed the promises from the requirements
and `docs/`, and wrote its own client, workload and checker:
[`bench audit`](../docs/fault-testing.md#the-independent-audit). Only the code that starts nodes and injects faults is
shared with the authors' tests. The auditor then wrote the fixes of findings 3 to 6, which nobody else has reviewed.

A **call** is one key of one command. A complete `SCAN` or `export` counts as a read of each of 10,000 preloaded keys.

## Runs

Local runs used six nodes with `--memory 128m` unless stated, on 22 vCPUs of a shared machine with a load average of
about 30 to 130. They say nothing about speed.

| Pass | Commit | Runs | Calls | Keys with no legal order |
|---|---|---|---|---|
| First | d8679e8 to 9dd76d5 | 20, with 64m to 1g. Three ended in crashes (findings 1, 2), two had failed requests (finding 10). | 8,194,516 | 0 |
| Final | 1533def | All ten scenarios, once each; all passed | 4,626,201 | 0 |
| Power loss | 1533def | Six virtual machines of 2 vCPUs, 64m | 925,631 | 0 |
| After finding 6 | 1533def and that fix | `crashes` and `overload`; both passed | 1,792,930 | 0 |
| After a late change to repair (8dd4c35) | 3a11ce4 | `moves`, `rollbacks` and `damage`; all passed | 817,489 | 0 |
| After the bound on running operations | 0061ea3 | All ten; nine passed and `overload` failed | 4,699,729 | 0 |

In that `overload` run, one `GET` of 87,411 calls got `TRYAGAIN` after 0.7 s in the calm phase with 8 MiB values, where every
call must be served. Thirty cold JVMs shared 18 cores. The likely cause is a wait for the window behind a large value,
which is not proved and not fixed. On idle cores the same phase served every call, both with and without the bound.

The final pass has 213,912 `SETNEWER` calls, 57,090 expiring writes, 716,660 keys of `MSET` and `MGET`, 87 complete
scans and 12 exports. The storage logs wrapped in every scenario.

## The check can fail

| Control | Result |
|---|---|
| Doctored copies of the final records: a lost write, a stale read, a resurrected key, an applied refusal, a reordered pipeline | 8,865 of 8,865 rejected |
| A server that treats every old disk as intact, in `rollbacks` | 209 keys with no legal order |
| A server that does not record an expiry before answering, in `purges` | 44 keys |
| Power loss of three nodes whose log was opened without `O_DSYNC`, then `recover` | 22,488 keys; each node also reported its log as corrupt |

Both server defects were in one build, and each run could show either.

## Promises and evidence

Counts are from the final pass and the power loss run.

| Promise | Evidence | Verdict |
|---|---|---|
| P1: an acknowledged write survives | 1,374,294 acknowledged writes; 713,559 keys read back with one rack killed | Held |
| P1: also after a power loss | One node, one rack, and five times all nodes, during 282,880 acknowledged writes. All 33 restarts found an intact directory. A preloaded library cleared `O_DIRECT`, because the injected power loss keeps such writes. | Held |
| P2, P6: no stale read; each key is linearizable | 2,718,135 successful reads, also with clocks 10 hours apart | Held; finding 4 |
| P3: no success without a majority | 1,335 of 1,335 calls failed on a rack that was alone or cut off | Held |
| P3: an error by the deadline | Up to 2,403 ms against a timeout of 1,800 ms | Finding 6 |
| `NOQUORUM`, `TRYAGAIN` and `CLUSTERDOWN` mean not applied | 515,743 refused writes, none ever read | Held |
| P4: a restarted node is not its earlier self | The generation rose in 79 of 79 comparisons. A wiped, copied or rolled-back node stayed unready with one witness. | Held |
| P5: one token map within 30 s of healing | 765 ms after a leave on each side; four partitions without a membership change | Held, at 6 nodes |
| S2: no flapping in pauses of 2 s | No DOWN verdict in six pauses; a pause of 25 s caused one | Held, at 6 nodes |
| S3: five join while two leave | 29,088 of 29,088 calls served, and equal digests afterwards | Held; finding 10 |
| Served with a node or rack down, paused, cut off, restarting, rebuilding or full | 1,013,745 of 1,013,745 calls in 40 windows | Held |
| Pipeline order on one key; multi-key commands are atomic per key | Constraints of every search; commands of up to 600 keys | Held |
| `SETNEWER` keeps the latest event time; a later `SET` or `DEL` takes effect | Late reports, also below the purge floor, and future ones mixed with writes | Held; finding 7 |
| A key expires within the clock error, and stays expired | Within 100 ms with equal clocks; with clocks 20 s apart and jumping | Held |
| `SCAN` and `export` return each lasting key once | Also during moves, with a cursor continued on random nodes | Held |
| A deleted key does not return | A 100 s outage and two old disks around at least 7,079 purged tombstones; 35,514 more under racing clocks | Held |
| Values of 0 bytes to 8 MiB; overload is refused and passes | 167,954 of 167,954 calls served before the overload, and every call 3 s after it | Held after findings 1 to 3 |
| A corrupt disk is rebuilt; a full one acknowledges nothing | Eight kinds of damage; 273,749 storage failures with two racks full | Held; findings 5, 9 |

These were checked in the first pass only, with scripts that are not kept:

- Under 904,683 recorded calls: replacing a paused node that then resumes, a second process with a live name, a clone
  of a running node, `cancel` of a join and of a leave, corruption of a running node, restoring all nodes from copies,
  and restarting a removed node. Afterwards two wiped racks gave `NOQUORUM`, never nil, until `recover`.
- Ten kinds of file were each deleted, truncated and corrupted. In 28 cases the node then listed the same keys and
  versions; with a garbled `FORMAT` it refused to start.
- The key, value, pattern and event time limits, the refusal of `MULTI`, `SET NX` and `INCR`, and that every documented
  flag of `start` and every `tessaline_` metric exists.

## Findings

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

## The auditor's own mistakes

- The limit for an error reply is 2.5 s, to allow for a busy machine. It hid finding 6 until the same 2,403 ms appeared
  twice in the final pass.
- The first forgeries changed a last read that could overlap a write, so some were legal. They now need a read after
  every write.
- The first workload wrote too little to wrap the logs.
- One `full-disks` run is not counted, because the auditor deleted its data directories while it ran.

## Not checked

- S1, and anything beyond 11 nodes. Pending ranges were compared once moves had settled, not while they ran.
- That a pause causes no streaming; only the verdicts were counted.
- Which disks held a write at its acknowledgement. The audit sees only what clients see.
- Power loss with `O_DIRECT`, torn sectors, and disks that ignore a sync.
- `--require-both-witnesses`, credentials, TLS, RESP3, cluster clients and `MOVED`, and the performance figures.
- The counts of `DEL` and `EXISTS`, and the replies of `TTL`, under faults. Expiry was checked through `PXAT` and `GET`.
