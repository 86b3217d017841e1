# Audit of the promises

These are model-performed audits, one per release. No auditor had written any of the system. The first wrote a client,
workload and checker of its own, [`bench audit`](../docs/fault-testing.md#the-independent-audit). Each later one read the changes
since the last release, extended that check, and wrote the fixes of its findings (except 14, 26 and 27), which nobody else has reviewed.

A **call** is one key of one command. A complete `SCAN` or `export` counts as a read of each of 10,000 preloaded keys.

## The release audit of 0.7.0

This auditor was another model, and had written none of the system. It ran two clusters at a time on four vCPUs of a loaded machine, with the data mostly on tmpfs.
That suits the search for wrong answers, but a timeout there says little about the product. Each run was made once, unless it is listed twice.

### Promises

| Promise | Checked by | Verdict |
|---|---|---|
| P1: a write survives kills, wipes, joins, leaves and a power loss of all nodes | All runs; after a transfer, the listings of the disks too | Held |
| P2, P6: no stale read, one order per key, no deleted key returns | Every recorded call, with conditional writes, hashes and transactions | Held |
| P3: a refused write is never applied | The same | Held |
| P3: the error comes by the deadline | `upgrade`, `crashes`, `reboots`, `partitions` | Held, except for one reply after 2,428 ms |
| P4: an empty, old or rebooted disk does not vote early; generations rise | `damage`, `rollbacks`, `reboots`, and every restart | Held |
| P5: one token map within 30 s of a heal; a pause of 2 s is no DOWN | `partitions`, `restarts` | Held with six nodes |
| A range is served while one rack fails or data moves | The scenarios' own expectations | Held in the final runs. **Not shown** for five joins with two leaves, which timed out; see also finding 42. |
| Plain, cluster and proxy clients get the same guarantees | The audit's clients at nodes and proxies; a second recorder that follows the slot map | Held |
| Healing replaces a dead node, and then a spare whose disk is too small | One directed run against a model of each key | Held |
| A backup has every earlier write; `restore --match` reverts only the keys of its times | `backups`; both kinds of restore through power losses | Held |
| A completed import is durable, and a killed one replaces no later write | Power losses during one import, and at the exit of the next | Held |
| 0.6.0 upgrades under load, and can return before the last node | `upgrade`; a power loss after each node, the last as the feature level rose | Held |
| `check-stop` approves a rack only if every key stays available | Random faults; after each approval the rack stopped, and all other nodes had to serve | Held, except within a second of a disk filling |
| A failing temporary file of slow clients causes no wrong reply | Injected errors and short transfers | Held |
| The README works from a fresh clone | `demo`, its four commands and `bin/test`, on 05f29373 with Java 17 as the default | Held; `bin/test` passed in 12 minutes on the shared CPUs |

### Runs

No key lacked a legal order in any run.

| `bench audit --scenario` | Commit | Calls | Result |
|---|---|---|---|
| `upgrade` | c647b63a | 1,868,824 | Passed |
| `replacements` | c647b63a | 875,152 | Passed |
| `table-loads` | c647b63a | 969,532 | Ended early: finding 41 |
| `damage` | 1724b60d | 1,434,944 | Failed: 13 calls on contended keys, at five of eight kills (finding 42) |
| `backups` | 1724b60d | 1,882,300 | Passed |
| `table-loads` | a51228fb | 888,630 | Failed: 39 calls timed out or were lost with a home, while 18 nodes shared the four vCPUs |
| `crashes` | a51228fb | 1,130,002 | Passed |
| `reboots` | a51228fb | 1,798,651 | Failed: one of 75,064 expected errors was late |
| `moves` | ecbf0bc5 | 889,852 | Failed: 76 calls timed out during the joins, while 17 nodes shared the four vCPUs |
| `rollbacks` | c5bf423f | 1,056,339 | Passed |

The other drivers need root, and were not committed.

| Run | Commit | Size | Result |
|---|---|---|---|
| Power losses in a clone, a join, a leave, an import and a start-up, and with a lagging rack | c647b63a | 13 losses, 1,300,765 calls | Passed |
| The same through proxies, in clones and both kinds of restore | 1724b60d | 9 losses, 1,582,593 calls | Passed |
| The same in the upgrade, and while a catch-up replaces its copy with a clone | a51228fb | 7 losses, 914,240 calls | Passed |
| The same in catch-ups, a join, a leave and a clone | c5bf423f | 10 losses, 1,355,991 calls | Passed |
| Plain and cluster clients through a kill, a pause, partitions, churn, a rolling restart, a wipe and a replacement | a51228fb | 91,792 keys | No wrong answer. Failed: 1,228 calls timed out during the churn, beside `table-loads`. |
| Joins and leaves with kills, stops and pauses of either end. The second build was patched to end table files at each 256th of the ring, which otherwise needs about `--memory 1g`. | a51228fb, c5bf423f | 1,677,100 replies | Passed |
| Healing with a full spare | af149cb3 | 155,750 replies | Passed |
| Values of up to 8 MB through a proxy, and three times over peer TLS, with kills and pauses | af149cb3 | 148,889 replies | No wrong answer. The first run with TLS gave up on a restart after 120 s (finding 44). |
| Errors of the temporary file at a node and at proxies, once with TLS | c647b63a, a51228fb, af149cb3 | 30 failed reads, 16 failed writes, 88,148 replies | Passed. A failed read closes its connection, even within a reply. A failed write refuses its request, or leaves the replies on the heap. |
| `check-stop` of a rack | ecbf0bc5 | 41 verdicts, 16 approvals | One approval was wrong (finding 43) |

### On the final code

The product is the same in 92fdc4f2, 11f25d29 and 1c817de1. `table-loads` and `restarts` had the four vCPUs without a second cluster.

| Run | Size | Result |
|---|---|---|
| `upgrade` | 1,099,446 calls | Passed |
| `backups` | 1,744,010 calls | Passed |
| `table-loads` | 868,153 calls | Passed |
| `full-disks` | 1,158,598 calls | Passed |
| `partitions` | 1,158,102 calls | Passed; the token maps agreed within 3.5 s of each heal |
| `restarts` | 1,333,088 calls | Passed |
| Power losses through proxies, in a clone, a join, a leave and an import. The two in the moves missed the steps that they waited for, and struck later. | 9 losses, 1,263,400 calls | Passed |
| Plain and cluster clients on three nodes, with the faults above except the churn | 91,792 keys | Passed |
| A join and a leave with kills, on the patched build | 638,850 replies | Passed |
| Errors of the temporary file at a proxy with TLS | 9 failed reads, 3 failed writes, 14,861 replies | Passed |
| `check-stop` of a rack with independent tokens, at least 1.5 s after a disk had filled | 40 verdicts, 10 approvals | Passed |

### Findings

| | Symptom | Cause | Resolution |
|---|---|---|---|
| 41 | `table-loads` waited in vain for a wiped node's twentieth load. | Such a node now clones a witness. | The scenario interrupts the clone; its join still interrupts streamed loads. |
| 42 | `damage` fails on conditional writes at healthy nodes. All 13 calls were running at a kill, or waited behind one that was. | The known issue of a home that dies. Only `deaths` and `proxies` excuse it. | The limits stay, so any scenario that kills a node can exit with 1 for this. |
| 43 | `check-stop` approved a rack about 0.3 s after another program had filled a remaining replica's disk. | Probably the probe's small write still fitted, and a node measures its free space once per second. | Left as it is: the answer is no lock, and a disk that fills just after it has the same effect. |
| 44 | After 7 s down, a node needed 47, 71, about 80 and over 120 s to be ready, under a closed-loop load of values of up to 8 MB. | It fetched 580 MB at about 9 MB/s, since such requests exceed the latency objective. With an objective of 1 s it took about 55 s at up to 21 MB/s, so the pacing explains only a part; the CPUs were saturated. | A known issue. It has no test, because that would be a speed target. |

### Power loss without a block device

The [earlier method](#power-loss-on-one-machine) needs loop devices, which this machine did not allow. A preloaded library of 100 lines records how to undo each change instead, and every sync takes 1 ms:

- Before a write or truncation, it saves the former bytes and size. A sync of the file, or the end of a write with `O_DSYNC`, deletes that record.
- It journals each creation, link, rename and deletion, and keeps a link to every deleted file. A sync commits the journal up to the last entry that concerns its inode.

A loss kills the nodes, undoes a random suffix of the uncommitted journal and of each file's changes, and deletes the restart proofs. In half of the files, 50% or 90% of the overwritten sectors keep their new bytes.
Directory entries are lost in order, as on ext4 and XFS, and no file system code runs. The driver polls for the files that mark each step of a transfer, and `bench audit --host` supplies the load and the checker.
After each transfer it lists the receiving rack's disks, which must have 57,000 untouched keys and none of 3,000 deleted ones. After a loss during a clone it runs `confirm-disk`, as the manual requires.

As a control, syncs had no effect for 1.5 s before a loss. The nodes found their files corrupt, and after `recover --accept-data-loss` 43,869 keys had no legal order. No other run had a damaged file.

### Changed tests

| Change | Verdict |
|---|---|
| `CloneValidationTest` expects no clone instead of no file bytes | As strict for its name, since an export now moves files too, and it adds that no foreign key arrives. It does not compare the records; `ExportValidationTest` does. |
| `PermanentTombstones` | Stricter for hidden keys, which it no longer excuses. Slightly weaker otherwise: it takes a stored event time as proof of a report, so it would excuse a tombstone if the product invented one. |
| `SeedRun` | Stricter: more kinds of run, and checks of the order of reports in every third seed. Upgrades from levels 2 and 3 went with their support. |
| `RecoveryScenarioTest` | Stricter: two expected failures now pass. A recovery no longer continues by itself after its source reboots, so that case repeats the request. The case below level 4 went with its code. |
| `RestoreSelectionTest`, `EndedJobTest`, `ImportTest`, `RestoreTest`, `ClusterRestoreTest`, `BackupRestoreCommandTest` | Stricter. Of the 20 case names that are gone, most were renamed, and the others tested reservations or the undecided keys that those caused. Two expected failures now pass. The successors were matched by name. |
| `RestoreClient` | Weaker: it runs a restore with times only while cluster time is correct. The promise has narrowed likewise. |
| `ReadAheadStreamTest` | Deleted with its class |
| `StreamingCommand` | A benchmark. It now verifies the former owner's disk, and no longer wipes a node, which the rebuild benchmark does. Its figures are not comparable with earlier ones. |
| `MixedWorkload` accepts a hidden write's `UNCERTAIN` until 5/8 of the timeout instead of 1/2, after a resend to a silent home | Weaker, in two steps that each followed a failing seed. It still rejects every timeout, the earliest of which comes at 0.635. |
| `SimulatedOperator` removes a dead claimant | Weaker: such a state now needs no progress without an operator. The known issues say so. |
| `ForwardObserver`, `Workload` | They now attribute deletes and restores of reports to their silent home, which excuses more failures, all of the documented kind. |
| `StoreCloneIT` | Its limit on bytes is weaker, since it allows for the whole log. It now requires that no complete file is written again, which tests the resumption more strictly. |
| Six tests are tagged `slow`, among them `StorageModelTest` | CI still runs them, and `bin/test` no longer does. |
| `UpgradeIT`, `FullNodeScenarios`, `ProxyIT`, `ProcessIdentityChecker` | Stricter, or equal |
| `ProxySettingsTest`, `LauncherTest` | They follow a proxy's lower default of 4,096 clients, and its smaller heap. |

### Not checked

- `purges`, `clone`, `conflicts`, `log-growth`, `overload` and both clock scenarios did not run again. `deaths` and `proxies` were run by their authors.
- Nodes above 384 MiB, stock client libraries under this checker, and a `check-stop` of over 32 nodes, where it samples the links.
- Whether the timeouts of `moves` and `reboots` vanish with enough CPUs, as those of `table-loads` did.
- On the final code: healing, `crashes`, `damage`, `replacements`, `rollbacks`, `restore --match`, and power losses in restores, catch-ups and the upgrade.

## The audit of 0.7.0

The auditor had written none of the conditional writes. [A later section](#runs-on-development-builds-of-070-and-on-050) has the runs.

**Two searches.** The audit's search knew the times of reports and expiries, but no conditions. The simulator's `KeyHistory` knows the conditions, but lets a value expire at any time.
Adding increments, appends and uncertain creations to the first would have repeated the second. So `KeyHistory` gets the replies, and the old search gets each value reduced to the `SET` or report from which it stems.
The two orders that they find may differ, so a history that breaks only both rules together would pass.

| Symptom | Cause | Resolution |
|---|---|---|
| One client's pipeline `SET`, `GET`, `DEL` of a key with reports got `NOQUORUM` after 1.2 s, without a fault. | The proposal postponed the `DEL`, saw only a blind write, and gave the batch back, which formed again. | Fixed in the product |
| One in 19,000 calls without a fault is a conditional write that gets `UNCERTAIN`. | It lost a race, and a report whose event time is ahead erased the history. | Documented. The audit accepts exactly these, also for `DEL`, which 0.6.0 served. |
| A `SET` and a `GET` failed with such a write. Two `DEL`s got `UNCERTAIN` on keys without reports. | The first two shared its batch. Each `DEL` took over 100 ms, longer than a ballot's lead, and a `SET` followed. | **Open.** The audit fails on these. |
| `backups` found one key without a legal order. | The audit's model was wrong. The backup copied an expiring value, which `SET GET` replaced in the source, and which then expired in the restored cluster. | Such an absence is no longer a read of the source. |
| `clock-jumps` failed on refused reports. | The scenario was wrong. | [H88](bugs/bug-H88-refused-reports-after-clock-jumps.md) |

Three runs while the traffic was developed are not in the results. Two of `clock-jumps` showed H88 and the first two rows. One of `moves`, with eleven nodes on three vCPUs, timed out in its export. None had a wrong answer.

## The audit of 0.5.0

The auditor read the rewritten request path, client port, storage engine and continuous repair, and the changes to ownership, time and
the fences of restore and import. It found no way to lose an acknowledged write in the first three.

| | Symptom | Cause | Resolution |
|---|---|---|---|
| 28 | By reading: a repeated `MGET` returns the value of a `SET` that was sent after it. | Only the first key of a redirected read was remembered, so a write of another one ran. | The slot's writes are redirected. `RedirectTest` |
| 29 | By reading: a `GET` that is pipelined behind `IMPORTRECORD` returns the old value. | The command was two entries of the key's queue. | It is one operation. `ImportTest` |
| 30 | By reading: a repair cursor passes writes that were never listed. | The commit thread can overwrite entries during the binary search for a page's end, which then precedes its start. | Such a page is read from the log. No test reaches the race. |

Left as they are:

- After `MOVED` for a write, a later write of its slot runs if the target has missed a poll in between. That was [fixed later](redirects.md#a-target-that-changes).
- `LogSizer` counts live entries, not their bytes. A few small keys among large, overwritten values keep the log at its maximum size.
  The first form of `log-growth` failed for that reason, with no wrong answer; it now pauses its other clients until the logs shrink.

| Change to a check since 0.4.0 | Verdict |
|---|---|
| The audit's bulk keys | Weakened without an edit: a log now grows to 336 MiB before a record leaves it, and a node has 105 MB of them. The preparation now writes enough to evict them, and the tables hold 700 MB before the first fault. |
| The mutations of a report's expiry | They edited a method that `SETNEWER` no longer calls. Corrected, they fail `EXPIRY_TIME` at seeds 8 and 1. `single-sweep` no longer matched; it fails at seed 7. |
| `ReportChecker`, `DurableWriteChecker`, `RebootScenario`, the fault mix, `QuorumRuleTest`, `ReplicationCodecTest` | Stricter |
| `HistoryChecker` takes no lock for most reads | As strict: such a read can be linearized at its start. |
| `UpgradeIT` and `MixedReleases` start from 0.4.0; `RedirectTest` expects `MOVED` for writes | As strict, for changed promises |
| The test that an unproved directory disowns its claims is gone | So is the rule. A takeover now votes only once both witnesses hold its entry, which has a test and a mutation. |
| `DiskConfirmationScenarioTest` waits 32 s; `ShareControllerTest` allows seven samples, not six | Both follow slower behavior of the product, and check the same results. |

The scenarios `log-growth` and `replacements` are new, and every scenario has a client with pipelines of 300 commands.
Only the authors' tests cover redirects, `import`, `restore --match`, lapsed proofs, withdrawn claims and full receivers.

### The first full check

Another model ran each check once, and changed none. Commits after e87ad367 are not covered.

| Runs | Commit | Hardware | Size | Passed |
|---|---|---|---|---|
| `upgrade`, `purges`, `wrong-clocks`, `clock-jumps` | 51422271 | 16 shared vCPUs | 4,852,017 calls | 4 of 4 |
| `bench faults`, seeds 101 to 103 | 51422271 | The same | 2,504,283 requests | 1 of 3 |
| The other scenarios | e87ad367 | 15 virtual machines of 6 vCPUs | 18,864,044 calls | 14 of 15 |
| Four power losses; no directory was found damaged | e87ad367 | Six of 2 vCPUs | 1,181,720 calls | 1 of 1 |
| Simulator | e87ad367 | Twelve of 8 vCPUs | Seeds 1 to 84,000 | 83,999 |

No history of real processes has a lost write or a stale read. These findings have been fixed since:

| | Symptom | Cause |
|---|---|---|
| 31 | Seed 26726 (`--trace-key restored-18`): an ended `restore --match` overwrites a later, successful one. | A task paused on b1 for 0.95 s, while another node finished its job and a second job ran. On resuming it stored a version 9.5 s above theirs. Each job derived its version for the absent key from the purged round that it saw. Fixed by [reservations](ended-jobs.md). |
| 32 | `bench faults`, seeds 101 and 103: 50% and 17% of the keys stay unavailable. 0.4.0 passed both. | A proof now also lapses by the wall clock. Nodes that were down for 8 to 11 s started unproved after a clock jump, and another rack lost a disk before they had caught up. Each waits for the other. [Since fixed](restart-proof.md#a-jump-of-the-wall-clock). |
| 33 | `log-growth`: the logs do not shrink from 292 MB to 194 MB in 120 s, although the other clients are paused. | They had never grown, because [large values prevented it](log-larger-than-memory.md#what-failed). Fixed in the product; the unchanged scenario passes. |

### The second review

A further model read the changes to the product and its tests from f1c79f93 to 251cc7fb, except the package moves and renames, the warm-up of moves and the benchmark tools. It found no lost write or stale read.

| | Symptom | Cause | Resolution |
|---|---|---|---|
| 34 | An import took 1.6-13 times as long as in 0.4.0, and the median of other clients' `SET` rose from 2 ms to 9 ms. | [Reservations](ended-jobs.md) add two reads and two stores per key. Their tombstones also counted as overdue, which throttled whole data loops. | The throttling is fixed (`EndedJobTest`); steal time hid its effect on the median. **Open:** 500,000 new keys take 22-27 s, against 8-14 s (two alternating runs, three nodes on 8 vCPUs with steal time). |
| 35 | By reading: `restore --match --changed-after` skips keys that a wrong import or restore overwrote. | A job's write keeps the timestamp of the record that it replaces. | Left as it is; the manual says to omit the times. |
| 36 | During an import into a mixed cluster, an export through a 0.4.0 node listed two reservations. All 40,000 keys were right. | That release does not know the prefix. | Left as it is |
| 37 | A client's key of 43 bytes that starts with the reservation prefix is stored, but `SCAN` omits it. | It has the form of a reservation. | The prefix is documented as reserved. |

| Change to a check | Verdict |
|---|---|
| `RestoreClient`, `RestoredDiskIT`, `DiskFaultIT`, `DiagnosisIT`, `DiskConfirmationScenarioTest` | Stricter |
| `rollbacks` cuts the current rack off instead of leaving it down | As strict, and it no longer confirms disks |
| `AvailabilityTest` waits for a running handoff; `RoutingTest` delays stores instead of a disk | As strict |
| The scale scenarios begin after the start-up allowance | Stricter for false verdicts. Detection during the allowance (18 s at 1,000 nodes) is no longer measured. |
| `overload` of `bench scenario` drops unsent requests when the offer ends | Its recovery times are not comparable with earlier ones. |
| `LargeColdValuesIT` uses the serial collector below 4 CPUs | Weaker: the default collector of a 2g node stalls there, and that is not fixed. |

### The second full check

Each run was made once, on virtual machines, and passed. The only later change to the product in that round, 251cc7fb, resizes purge rounds, so `purges` was repeated.

| Runs | Commit | vCPUs | Size |
|---|---|---|---|
| All 19 scenarios | 4be5d2c0 | 6 | 22,093,409 calls |
| `crashes` and `moves` with `--memory 2g --bulk-keys 300000`, each node pinning its threads to 4 CPUs | 4be5d2c0 | 8 | 4,297,586 calls |
| `purges` | d4e979a1 | 6 | 1,513,881 calls |
| `bench faults`, seeds 101 to 103 | 4be5d2c0 | 6 | 2,135,201 requests, of which 630,194 failed |
| Simulator, at 46 to 56 s per 1,000 seeds | 4be5d2c0 | 8 | Seeds 300,001 to 324,000, with 17 M requests |

| Promise | Evidence |
|---|---|
| P1, P2, P6; a refusal means not applied | 26,390,995 calls with a legal order for every key, and 2,135,201 requests of the fault runner without a violation |
| P3 | 20,284 of 20,284 calls were refused in time, the slowest after 2,405 ms. |
| One node or rack may fail | 4,297,975 of 4,297,975 calls were served. |
| P4 | The generation rose in 243 of 243 comparisons; `clone`, `rollbacks`, `reboots` |
| P5 | `partitions`, `conflicts`, and every seed |
| S2, S3, at up to 11 nodes | `restarts`, `moves` |
| Deleted keys stay deleted; expiry and reports follow cluster time | `purges`, `wrong-clocks`, `clock-jumps` |
| A backup has every earlier write; 0.4.0 upgrades under load | `backups`, `upgrade` |
| An ended job replaces no later write | 472,350 reads after a restore or import, all simulated |

Not checked:

- **Power loss on this code.** Two runs on six machines (2,211,170 and 1,529,652 calls) passed, but the auditor was interrupted both times and injected no
  fault, so they do not count. The budget for machines then ended.
- S1, and S2 and S3 at 1,000 nodes.
- Redirects, cluster clients, TLS, `import` and `restore --match` under faults on real processes.
- Backups on threads of the policy `SCHED_IDLE` beside saturated CPUs, where such a thread may hold a lock that a request needs.

### Power loss on one machine

A further model took up that list. Without virtual machines, it needed another way to lose power.

| Method | Drops | Verdict |
|---|---|---|
| The virtual machines' power loss, used up to e87ad367 | The page cache | It keeps direct writes, so it never tested the log's `O_DSYNC`. |
| `EXT4_IOC_SHUTDOWN` on a loop device | The page cache and the uncommitted journal | Not tried: it would keep direct overwrites too. |
| ext4 on a loop device, backed by a FUSE file that has a volatile write cache | Those, and any sector that was not flushed | Chosen |

The FUSE server is about 100 lines of C. It keeps the former content of each block that was written since the last `fsync`, which is how a loop device
passes on a flush, and a flush takes 0.5 or 1.5 ms. A loss has these steps:

1. SIGSTOP of the victims' servers, SIGKILL of the nodes, and SIGCONT. So no node sees a sync succeed after the loss.
2. Each server keeps 0%, 50% or 90% of its unflushed 512-byte sectors, chosen at random, which tears and reorders writes. It ignores later flushes.
3. The file system is unmounted, the image reverted to that state, and mounted again, which replays the ext4 journal.
4. The node's restart proof is deleted, and the node starts.

The driver uses the clients and the checker of `bench audit`, with values that compress to about half. It also fails if a node finds its data damaged, or needs an operator, and it compares the replicas on disk.
It needs root, so it and the drivers of the redirects and imports below were not committed.

| Control | Result |
|---|---|
| `dd` of 400 KiB with `O_DIRECT`, then with `O_DSYNC` too, and a small buffered write | The first lost 86 sectors, the second none, and the buffered file was gone. |
| A preloaded library disables every sync | The nodes found their MANIFESTs corrupt, and the cluster did not return. |
| It clears only the `O_DSYNC` of `ring.log` | In three runs the nodes found their logs corrupt, or heard from peers that they were stale, and refused requests. |
| The same, followed by `recover --accept-data-loss` | 3,874 of 29,470 keys had no legal order. |
| The same short run without the library | Passed, with 90,481 calls |

So the product notices a disk that ignores syncs before the checker can, and the control needs `recover` to show a lost write.

### Threads of low priority

By reading, they do hold locks that requests need. No answer can be wrong for it, and their cost was not measured.

| Holder | Lock | Who waits |
|---|---|---|
| A backup's scan, at `SCHED_IDLE`; compactions and other scans, at nice 10 | A shard mutex of RocksDB's block cache, where the indexes and filters are | A data loop in `keyMayExist`, and so all its requests |
| The same; a scan takes it for each snapshot | RocksDB's database mutex | Reads of large cold values, and a lookup after a flush |
| Checkpoints and purge scans, at nice 10 | `HotStore.memoryLock` | The commit thread, twice per frame |
| Checkpoints, at nice 10 | The monitor of `TableWritePacer` | The commit thread, once per frame |

Those sections are short, except where a flush or compaction installs its result, and a waiter that blocks frees a CPU for the holder. The risk is another process that saturates
the CPUs after a scan has started at `SCHED_IDLE`. The record cache is safe, since its readers never wait, and scans take neither its locks nor, for backups, `memoryLock`.
A full log makes writes wait for the checkpoint thread by design, so `ThreadPlacement`'s "threads that no request waits for" holds only below that point.

### Changed tests, read again

This reading covered the changes named here, and most removed assertions in the tests since eb2553b.

| Change | Verdict |
|---|---|
| `LargeColdValuesIT` uses the serial collector below 4 CPUs | Still weaker: on two cores, CI does not test a 2g node's own collector with reads of 8 MiB. It is otherwise stricter than the case of `HeavyClientsIT` that it replaces. |
| `overload` of `bench scenario` drops unsent requests | Weaker for the time to recover, which no longer includes the generator's backlog. As strict for answers: the dropped writes count as refused, so a read of one is a violation. The higher peak makes the offer harsher. |
| `MembershipCluster` waits for the start-up allowance | Stricter for false verdicts; detection during the allowance is not measured. |
| `AvailabilityTest` waits for a running handoff | As strict: the assertions are unchanged, and the wait establishes the state that the case names. The gap between an abort and the next attempt has no case. |
| `RestoreClient` | Stricter: every second seed instead of every seventh, imports, late permits and up to four jobs per key. The 12 s before a disaster recovery leave a job that overlaps `recover` untested. |
| `RestoreTest.aReplicaRefusesAnOlderReportWhileItCommits` ignores stores after the load's | As strict for its name: no store may precede the load's, and the final value is now checked. |
| `AdmissionQueueTest`, `ConnectionSharesTest` and one case of `RespServerTest` are gone | So is their code. `OperationWindowTest`, `HeavyClientsIT` and `SlotReporterTest` test the same behavior. |
| The 300 seeds of `RandomScheduleTest` are tagged `slow` | CI still runs them, and `bin/test` runs 30. |

### The final check

Each run was made once on ba6f9ceb, and all but `crashes` passed. To fit 20 minutes, seven clusters ran at a time, each
on one half of 32 vCPUs, at a load average of up to 120. The auditor also read the changes to the product since e6ade641, and found no fault in them.

| | Symptom | Cause | Resolution |
|---|---|---|---|
| 38 | `crashes`: with two racks down, 80 of 2,371 calls were refused after more than 2,500 ms, at worst 3,007 ms. They ended two pipelines of 300 commands. | `InputQueue.canReadAhead` is false while the client buffers are over a quarter full. Unread commands then get their arrival time only after the first timeout, and so a timeout of their own. | Narrowed. Unparsed input now has a sixteenth of the buffers, however full they are. Pipelines that together exceed it, or that follow a command waiting for memory, can still take several timeouts. |

The first guess was the saturated host, but the replies came in steps of 1,200 and 450 ms. Three nodes reproduce it: kill two, keep 24 connections busy with one `SET`
of 256 KiB each, and pipeline 900 `SET`s of 1,000 bytes on another.

| Server | Last error without those connections | With them |
|---|---|---|
| ba6f9ceb, 128m | 1.3 s | 8.4 s |
| With the reserved sixteenth | | 1.4 s |
| The same without that condition, which bounds memory and so is no fix | 1.4 s | 1.4 s |
| ba6f9ceb, 2g | 1.4 s | 1.6 s |
| 0.4.0, 128m | 1.3 s | 6.0 s |

| Promise | Evidence |
|---|---|
| P1, P2, P6; a refusal means not applied | 24,834,378 calls with a legal order for every key, and 693,014 requests of the fault runner |
| P1 through power loss | 2,754,191 acknowledged writes and 34 losses, 17 of them of all nodes. Of 147 disks, 46 dropped sectors, and 30 of those kept others. 656 of the final 723 table files named Zstandard. |
| P3 | 16,851 of 16,931 calls were refused in time; the others are finding 38. |
| One node or rack may fail | 3,562,941 of 3,562,941 calls were served. |
| A redirected command has not run, and order holds | 1,132 redirects of the audit's own cluster client. Jedis and Lettuce resend, so they wrote only reports. |
| An ended job replaces no later write | 45,290 reads after an import was killed beside a paused rack, and 79,258 simulated ones |

Earlier runs on e6ade641 had no key without a legal order: seven power losses (2,104,966 calls), redirects (1,493,863), imports (592,955 and 568,041), and a restore of 5 GB per node.

This auditor's mistakes:

- The first run of the imports failed the checker's own control, with 2 of 200 resurrected keys detected. It restored the very value that a `DEL` had replaced, so the mutated record
  was legal. The backup is now taken after that `DEL`.
- A run of power losses with `--memory 2g` hit the driver's time limit before its verdict, and does not count. Its nodes had restarted intact from four losses.

Not checked:

- Physical power loss, and nodes of 2g under faults on this commit.
- S1, and S2 and S3 at 1,000 nodes; TLS, ioredis, node-redis and redis-py under this checker.
- The cost of the locks above. In the 10 GB run, which shared its CPUs with other clusters, p99 rose from 6 ms to 190 ms during the full backup. The 5 GB run, on a quieter
  machine, had 7 ms. The cause was not isolated.

### The check after the fix of finding 38

A further model made each run once on cbd6ac9f, four clusters at a time on 18 vCPUs; [a later section](#runs-on-development-builds-of-070-and-on-050) now has these results. All passed.
6da151ce, which changes the readiness of a replacement, landed meanwhile, so `crashes`, `moves`, `replacements` and `conflicts` also ran on it (2,944,331 calls).
None of them asserts that a replacement is unready; only `ReplacementTest` does.

| Promise | Evidence on cbd6ac9f |
|---|---|
| P1, P2, P6; a refusal means not applied | 48,227,420 calls with a legal order for every key, and 706,233 requests of the fault runner (seed 105) |
| P1 through power loss | 62 losses, 32 of them of all nodes. Of 267 disks, 125 dropped sectors, and 75 of those kept others. |
| P3 | 18,300 of 18,300 calls of the scenarios were refused in time, the slowest after 1,979 ms. |
| One node or rack may fail | 5,431,832 of 5,431,832 calls were served. |
| Finding 38 | Its reproduction fails after 1.36 s, also after ten clients have disconnected in the middle of such a pipeline. Two pipelines at once take 2.9 s and eight 5.7-6.8 s (three times each), which is the documented remainder. |

The FUSE drive was rewritten from the description above, with a flush of 1 ms. `dd` with `O_DIRECT` lost 405 of 800 sectors on it, and none with `O_DSYNC` too.
A control needs no `recover` if all drives ignore flushes for 2 s and then keep nothing: the nodes restart from older states, and 1,914 of 14,057 keys had no legal order.
Jedis and Lettuce wrote reports and single-use keys, one command at a time per thread, and each of their errors counted as uncertain.

This auditor's mistakes:

- The first two runs of power losses had disks of 1.5 GiB. That counts as low space, so the logs never grew. Two further runs had 12 GiB.
- The second run paused its own writers, so four of its eight losses struck an idle cluster.

Not repeated: `import`, `restore --match`, `bench backup`, the audit's own cluster client, cluster clients in a partition, and the simulator. Whether the tables were compressed was not checked.
Physical power loss, TLS under faults, and S1 to S3 at scale remain unchecked.

### Two later findings

| | Symptom | Cause | Resolution |
|---|---|---|---|
| 39 | Following the manual, a replacement passed `/ready` 8 s before it had any data. | Its predecessor still had precedence for their tokens, so it had no target ranges, and voted on all of none. | A JOINING node that has lost tokens is not caught up. Another model then ran the 19 scenarios (18,727,672 calls), and all passed. A replacement that is cancelled while it waits can still be ready as it leaves. |
| 40 | `RespServerTest` failed once on two cores: a small command was refused after 5 s beside two stalled writes of 512 KiB. Repeated, it failed in 6 of 74 runs. | A small operation could overtake a large waiter. If large operations filled the window and none waited yet, it became the first waiter itself. The first guess, the fix of finding 38, was wrong: it failed as often without. | Without a waiter, it is compared with the mean of the running operations. The unchanged test then passed 600 of 600 runs. A further model reviewed the fix, and ran the 19 scenarios on 8494bcee (18,322,547 calls). All passed. |

## The audit of 0.4.0

Five scenarios are new: `reboots`, `wrong-clocks`, `conflicts`, `backups` and `upgrade`. Future reports now lead by 4 minutes, so only
`clock-jumps` raises the limit on event times.

| Pass | Commit | Runs | Calls | Keys with no legal order |
|---|---|---|---|---|
| First, on four shared vCPUs each | b22042b to bffa794 | Each new scenario twice, `full-disks` and `clock-jumps`, with 10,000 to 70,000 bulk keys; all passed. An earlier form of `reboots` failed (finding 26) and is not counted. | 8,140,074 | 0 |
| Second, on virtual machines of 6 vCPUs | c8e1dec | All 17 scenarios passed. | Not kept | 0 |
| Third, after the last product change | 6b59bfd | All 17 scenarios, and four power losses on six machines with their proofs deleted | 13,637,700 | 0 |

Two runs of the third pass were repeated:

- `reboots` waited in vain for a takeover from a rebooted owner, which now needs a full disk. It now requires that none starts. That lost
  one case on real processes: a witness rack that reboots during a takeover from a live owner. It needs a variant with full disks.
- The first power losses struck during the audit's preparation, which expects no faults. That run was stopped before its verdict.

One of 105,000 seeds then failed, 40061419, by an error in `DisasterRecovery`: the recovered value had inherited a report history from a
restored copy, which changes one bit of its version. The check now computes that merge, and all 105,000 pass.

| Promise | Evidence of the first pass |
|---|---|
| P1 | 2,625,841 acknowledged writes, read back with one rack killed |
| P2, P6 | 4,959,196 successful reads, also beside restored disks and in mixed clusters |
| P3; a disk without a proof needs both witnesses | 7,421 of 7,421 calls failed as they should, the slowest after 1,827 ms |
| A refusal means not applied | 26,971 refused writes, none with a visible effect |
| P4 | The generation rose in 170 of 170 comparisons. |
| P5, with conflicting operators | One token map at most 3,395 ms after each of six heals, and then three equal copies |
| One rack's clocks change no answer | 204,388 of 204,388 calls were served while clocks jumped. Expiry and reports followed the true time. |
| A backup has every write acknowledged before it began | 488,677 keys read from four restored clusters |

| Control | Result |
|---|---|
| The server of 0.3.0, in `wrong-clocks` | 1,788 keys with no legal order |
| The server of 0.3.0, in `conflicts` | The token maps still differed after 30 s. |
| `backups`, with the backup's start recorded 15 s late | 4,192 keys |

Scripts that were not kept repeated the known faults of 0.3.0 on three nodes:

| Input | Result |
|---|---|
| A restored disk beside a lagging replica: in both orders of starts, and by `cp -a` over the files | 1,200 errors, then the new values |
| A torn metadata record on two nodes; no metadata on two nodes | All 200 keys, in the second case after `recover` |
| Three `init`s at once; a seed of another cluster | One cluster; no join, and the cause in `status` |
| A report 23 hours ahead; imports with seconds, microseconds, gzip, UTF-16 or an unknown field | Refused with the cause |
| Five pipelined `SET`s per key through ioredis, while two nodes pause | 45,000 keys in order |

### Findings in 0.4.0

| | Symptom | Cause | Resolution |
|---|---|---|---|
| 23 | Simulated: after `recover`, a `DEL` was dated a year ahead, so it would hide its key's reports. | A copy without metadata took its purge bounds from its highest timestamp, which another key had. | [Unknown bounds](torn-writes.md#keeping-the-records). `OperatorExitScenarioTest` failed before. |
| 24 | Simulated: `recover` erased a late report that two racks held. | The same bounds, when no record is as late as the last purge | The same. Random schedules now damage metadata too, and 5,000 seeds passed. |
| 25 | After a node restarted while an ioredis `Cluster` was idle, 113 of 914 keys kept an older value despite five `OK`s, with no end. | ioredis sends a lost node's slots to random nodes until it is redirected, and a pipelining connection never was. | A read of a slot that was never local is redirected: 1 of 1,438 keys. `RedirectTest` failed before. |
| 26 | A rack rebooted during a rebuild, and `/status` never named `confirm-disk`. | The first 100 moves were all the rebuild's. | Its own problem in `status`, by another author. `reboots` requires the command. |
| 27 | By reading: a nightly job could back up the empty new cluster and prune the real backups. Keys read as absent during a restore. | Both were only caveats in the manual. | Both are refused now, by other authors. |

Finding 25 is only reduced. A client that sends nothing but `SET` is never redirected. And ioredis resends the commands of a closed
connection after later ones: three graceful restarts and a leave under load left 78 of 137,548 keys with an older value, against 824
of 159,433 before the fix. The server cannot tell such a resend from a new write.

The takeover from an owner that does not vote was suspected of ending an unproved restart's wait wrongly. It needs two voting
witnesses, `reboots` passes with and without them, and its 15 s begin again with the owner's restart entry. One cost remains, by reading:
an owner that needs over 15 s to catch up during a join or leave is fenced, and the moving ranges have two replicas until they are copied.

| Change to a test since 0.3.0 | Verdict |
|---|---|
| `DisasterRecovery` accepts a purged tombstone | Weakened: any member without the key satisfied it. Now no member may hold a value. |
| The audit accepts `TRYAGAIN` and `CLUSTERDOWN`, and raised the limit on event times | Too weak for the new promises. Both are corrected. |
| `ReportChecker` learns a relative expiry from the first read | Weakened: it missed a repeat that extends the expiry before that read. Now the bound is the latest expiry that any disk holds for the report at its reply, which is exact unless repeats overlap or one was uncertain. The times of the call and the reply are no bound, since cluster time can step backwards between them. `CheckerSensitivityTest` extends an expiry by 1 ms. That was still wrong: the expected value came from the product, and a doubled time to live passed 300 of 300 seeds. Since 0.5.0 the bound is the reply's time by the fastest wall clock so far, which cluster time never exceeds, and that mutant fails at seed 1. The comparison with the disks remains as `StoredExpiryChecker`, because it is tighter while clocks are minutes ahead. |
| `DurableWriteChecker` leaves out a receiver that has a clone | Weakened: it also exempted one whose clone had exited. Now the clone must have run between the write's call and its acknowledgement, since only then can it have answered. |
| The audit accepts `ERR reply must be at most` | Only for `MGET`, where it is the documented limit, and never in a phase that must be served |
| Schedules no longer draw `maxPendingBytes` | Weakened: the core still refuses a batch, its writes included, if its first read gets no memory. A fifth of the severe runs now delay and refuse those reservations; seeds 1 to 2,000 refuse 1,097 writes and pass. A coordinator edited to apply such a write fails `P3_REPLY_OUTCOME` at seed 45. The server's admission is tested only outside the simulator. |
| The `old-disk` fault deletes the proof; simulated rollbacks use default settings | Stricter: the node has less evidence. |
| `ReportTest`, `ClusterCreationTest`, `SpaceReclaimerTest` | As strict. They expect a new refusal, restart the founder after its reservation, and leave the reserve out of the size. |

This auditor's mistakes:

- The first `reboots` rolled back the owner that was to be taken over. Its peers detected that, so the step tested a reboot during a rebuild.
- Five of the first 5,000 seeds failed `P4_PROCESS_IDENTITY`, because a simulated disk without metadata did not count as replaced.

Not checked: real reboots, block snapshots and power loss, for which the scenarios delete the proof file; S3; `restore --match`;
`rebalance` and `--weight` under this checker; a client's resend after a lost reply; and a proof that outlives a run of 0.3.0 on its directory.

## Runs for 0.3.0

Each scenario ran on a virtual machine of 8 vCPUs, with `--memory 128m` unless stated. Runs with 2g use ZGC and the warm-up,
and had 200,000 to 1,000,000 bulk keys.

| Pass | Commit | Runs | Calls | Keys with no legal order |
|---|---|---|---|---|
| First | 1f82699 | Eleven scenarios, and four again with 2g. `moves` failed (finding 21). A fifth with 2g was stopped before its verdict. | 15,360,019 | 0 |
| First power loss | 1f82699 | Nine virtual machines of 2 vCPUs | 769,477 | 0 |
| Final | 7190099 | Eleven scenarios, a second `moves`, and `crashes`, `restarts`, `overload`, `moves` and `table-loads` with 2g; all passed | 19,676,144 | 0 |
| Final, with the optimizing compiler | 7190099 | `crashes`, `restarts` and `overload` with 2g, through a launcher that drops the scenarios' `TieredStopAtLevel=1`; all passed | 5,480,182 | 0 |
| Final power loss | 7190099 | Nine virtual machines of 2 vCPUs | 848,172 | 0 |
| Rolling upgrade from 0.2.0, with 256m | 7190099 | One rack stayed old for over 80 s, and an old and a new node joined. 194 calls met a restarting node; none got `NOQUORUM`, `TRYAGAIN` or `UNCERTAIN`. The racks ended with equal values. | 1,573,485 | 275 |

All 275 keys are first reports that raced a write before the upgrade, which is finding 14. With two of six nodes upgraded at the
time of the races (bafaa63) there were 220. So the changelog is right to promise that fix only for later writes.

The simulator ran 100,000 new seeds in each pass. At 1f82699 two failed: 930079725 is finding 22, and 930078852 an error of the
test. At 7190099 one failed, 931065512, by another error of that test; only 300 seeds around it ran again after the correction.

| Control | Result |
|---|---|
| Doctored copies of the final records, in five ways | 17,000 of 17,000 rejected |
| The server of 0.2.0, in `clock-jumps` | 266 of 1,206 raced reports brought their keys back; with bafaa63, 0 of 1,372 |
| The server before the fix of finding 16, in `overload` | All six nodes ended with `OutOfMemoryError` |
| The mutations `inherit-report-history`, `seal-despite-report-history` and `purge-report-tombstones` | Caught by `DeletedKeyScenariosTest`, `PurgeRoundTest` and seed 12 |

## Promises and evidence for 0.3.0

Counts are from the final pass for 0.3.0, and in the second row from the final power loss. Each of these promises held.

| Promise | Evidence |
|---|---|
| P1: an acknowledged write survives a node's loss, a join or a leave | 7,944,872 acknowledged writes; every key read back with one rack killed |
| P1: also a power loss | One node, three joiners, and four times all nodes, during 305,881 acknowledged writes. Two losses found every joiner with 18 to 23 unfinished files. All 37 restarts were intact, and each rack ended with the same 136,810 values, not counting the keys that expire. A preloaded library cleared `O_DIRECT`, because the injected loss keeps such writes. |
| P2, P6: no stale read; each key is linearizable | 9,349,848 successful reads, also with clocks 10 hours apart |
| P3: without a majority, an error by the deadline | 2,873 of 2,873 calls, the slowest after 1,854 ms against a timeout of 1,800 ms |
| `NOQUORUM`, `TRYAGAIN` and `CLUSTERDOWN` mean not applied | 608,314 refused writes, none with a visible effect |
| P4: a restarted node is not its earlier self | The generation rose in 150 of 150 comparisons. A wiped, copied or rolled-back node stayed unready with one witness. |
| P5: one token map within 30 s of healing | At most 399 ms in five partitions, at 6 nodes |
| No flapping in pauses of 2 s | No DOWN verdict in six pauses per run; a pause of 25 s caused one |
| Five join while two leave | `moves`: every call served, and equal digests afterwards |
| Served with a node or rack down, paused, cut off, restarting, rebuilding or full | 2,921,097 of 2,921,097 calls in 68 windows |
| A table load equals a merge; replicas converge; a former owner keeps no copy | 1,505,563 keys had exactly three equal copies after `moves` and `table-loads` |
| Pipeline order on one key; multi-key commands are atomic per key | Constraints of every search, also for writes of 256 KiB, which need admission |
| `SETNEWER` keeps the latest event time; a later `SET` or `DEL` takes effect | 4,211,226 acknowledged reports |
| No late or repeated report undoes a `DEL` or an expiry, or extends one | 2,000 keys in every run, and 21,720 first reports that were read while a `SET` or `DEL` raced them |
| `RESTOREREPORT` undoes a `DEL` | 24,481 acknowledged calls |
| A key expires within the clock error, and stays expired | 169,468 expiring writes |
| `SCAN` and `export` return each lasting key once | 148 scans and 23 exports, also during moves |
| A deleted key does not return | `purges` and `clock-jumps` |
| Values of 0 bytes to 8 MiB; overload is refused and passes | `overload`, with both memory sizes |
| A corrupt disk is rebuilt; a full one acknowledges nothing | Eight kinds of damage; 100,461 storage failures with two racks full |

Only the authors' tests cover the other promises. Of those, the audit ran the random schedules, `DeletedKeyScenariosTest`,
`CatchUpTest` and `DiskFaultTest`.

| Promise | Check |
|---|---|
| P1: which disks hold a write when it is acknowledged; no write skips a new owner | The simulator's random schedules |
| Gossip traffic, P5, pauses and concurrent moves at scale; liveness never moves data; the datagram limit | `ThousandNodeTest`, `FailureDetectionTest`, [scaling.md](../docs/scaling.md) |
| A first report survives a tombstone that is being erased | `DeletedKeyScenariosTest` |
| Catch-up costs what was missed; a cursor from before a load is refused | `CatchUpTest` |
| `recover` keeps the newest surviving record | `RandomDisasterTest` |
| Directories of 0.1.0 open; the scrub; a start on a full disk; a failed sync | `StoredFormatIT`, `ScrubberTest`, `DiskFaultTest`, `FailedSyncIT` |
| The warm-up | `WarmUpIT`; the final pass also ran through warm-ups |
| Replies match Redis; limits; stock clients, slot hints and `MOVED` | `RedisDifferentialIT`, `RespServerTest`, `StockClientsIT`, `RedirectPolicyTest` |
| Credentials and TLS; metrics; `import`; settings | `SecurityIT`, `MonitoringIT`, `AdministrationIT`, `StartSettingsTest` |

## Findings in 0.3.0

Findings 16 to 20 came from reading the changes, and were never released. Each of their tests failed before its fix. The causes
of 21 and 22 are also in 0.2.0.

| | Symptom | Cause | Resolution |
|---|---|---|---|
| 16 | One pipeline of 200 small reports ended every node. | An outdated report marks the value that a `SET` wrote, which rewrites it. A commit group was bounded by its requests' size, and held all those values. | A commit appends after each 2 MiB of rewritten values. `DiskFaultTest`, `overload` |
| 17 | On a nearly full disk a flush never returned. | The `SstFileManager` was shared by all openings. Probably its recovery thread outlived the failed database, and the next failure waited for that thread; only the Java stack was seen. | One manager per opening. `DiskFaultTest` |
| 18 | `NOQUORUM` with all three owners up, behind 29 dead nodes that the token map named. | The walk took one step per resend, about six before the deadline. | After the first resend delay without an owner's reply, it takes one per retry. `RoutingTest` |
| 19 | A read returned a report whose history only one replica kept. | Below its purge floor, a replica confirmed the write-back because it had a later tombstone, but did not mark that. | It refuses, and the read starts again. `WriteOrderTest` |
| 20 | After an upgrade, a node's purge rounds could be refused forever. | 0.2.0 seals a marked tombstone, and a newer replica refuses every round that lists it. | Rounds skip it. `PurgeRoundTest` |
| 21 | In `moves`, 3 of 49,070 calls got `TRYAGAIN`, at the node that served an export. | Inferred from the limits: an export has up to 4,096 reads in progress, and a congested loop admits 2,048. | Batches of 128 instead of 512. Five exports took 16.3 to 18.8 s before and 16.6 to 22.1 s after, on other machines. Only `moves` tests it. |
| 22 | At 5,000 bytes/s, replicas still differed after 30 simulated minutes. | A slice of a comparison spent its time waiting for the throttle, and ended before it had streamed the differences. | A slice lasts four times its longest wait. Switched on in the same state of that seed, the record reached all replicas in 28 s. `RandomScheduleTest` keeps the seed. |

Read without a finding:

- The write queue's count limit refuses a store earlier than the byte limit did. The coordinator repeats it until the deadline,
  so only a write whose disk recovers within its last retry delay can newly fail.
- A stale owner hint costs a round trip or a hedge delay. Quorums depend on descriptors only.
- A joining node serves clients as soon as it is a member, so slot hints may name it.

| Change to a test since 0.2.0 | Verdict |
|---|---|
| `ReportChecker` no longer exempts a `DEL` that began before the first read | Stricter |
| `churn` also sends load to the joiners | Stricter for the joiners, which must fail no request. The founders coordinate less, so its latencies are not comparable with earlier ones. |
| `SpaceReclaimerTest` waits up to 30 s for the size | The same size limit, now on an open database. It no longer requires an immediate deletion, which the product gave up. |
| `RespServerTest` expects a joining node in the hints | As strict: still an exact list |
| `StoreModel` has reports and uses `mergeInto` | Stricter. It shares that method with the product, which `VersionedValueTest` checks separately. |
| `DisasterRecovery` accepts a later record that a restored copy held, and writes through a node that has not left | The auditor's changes. Another model judged both as strict. |

This auditor's mistakes:

- The first fix of finding 19 made every outdated report below the floor read the key's value. `WriteOrderTest` now forbids that.
- The first control of finding 16 passed, because 100 MiB per node fitted in the heap.
- The fix of finding 22 changed what its seed does, so the seed's passing proved nothing until the fix was switched on mid-run.

## Not checked in 0.3.0

- Anything beyond 11 nodes. Pending ranges were compared once moves had settled, not while they ran.
- Torn sectors, disks that ignore a sync, and a missing directory sync: the injected power loss keeps every create and
  rename that precedes any sync. Its control was last run for 0.2.0.
- The scrub under load, since it starts after 10 minutes; nodes above 2g; moves with the optimizing compiler.
- A full disk during a move, outside the test of finding 11.
- `--require-both-witnesses`, credentials, TLS, RESP3 and cluster clients under faults, and the performance figures.
- The counts of `DEL` and `EXISTS`, and the replies of `TTL` and `RESTOREREPORT`, under faults.
- Faults in a cluster of mixed versions. By reading, 0.2.0 orders a marked value above the unmarked tombstone of its expiry. So
  during the upgrade, an expired `SET` that met an earlier report could be read again through a node whose clock is behind.

## The audit of 0.2.0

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

Eight runs of the final pass first ended before any call (finding 15). No simulator seed of 100,000 failed.

### The check can fail

The workload now has 70,000 more keys, so that ranges fill chunks and reads reach the caches, and 2,000 retired reports.
The controls show that it reaches the new code.

| Control | Result |
|---|---|
| Doctored copies of the final records, in five ways | 15,000 of 15,000 rejected |
| A checkpoint that does not update the value cache, in `restarts` | 86 keys with no legal order |
| A table load that drops one record in 1,000, in `table-loads` | 5 keys; 4 with unequal replicas |
| The server of 0.1.0, which purges reports' tombstones, in `clock-jumps` | 1,761 keys |
| Power loss of six nodes whose syncs and `O_DSYNC` were disabled | 2,996 keys |

### Findings in 0.2.0

Findings 11 to 14 came from reading the code. No scenario reached them.

| | Symptom | Cause | Resolution |
|---|---|---|---|
| 11 | A replica acknowledged records without storing them. | A checkpoint cached versions, its flush failed, and the reopened tables lacked the rows. An erasure invalidates only ranges that have rows, so when the range arrived again, its records looked present. | A reopening empties the caches. `DiskFaultTest` failed before that. |
| 12 | The warm-up ended the node with exit code 70. | It subtracted 2000 from an ephemeral port, which can be as low as 1024, and caught only I/O errors. | Fixed; checked with a script in a network namespace, and by no kept test |
| 13 | The warm-up filled a disk of 40 MiB, as it would the space that `RESERVE` frees. The structure review suspected this. | No check of the free space | Skipped below 1 GiB; checked with a script, and by no kept test |
| 14 | Not reproduced: a repeated report can bring back a deleted key that has held a report. | A `SET` takes the report history from its query. One that is concurrent with the first report replaces it without that mark, as did every `SET` of 0.1.0. A later tombstone is then purged. | Fixed in 0.3.0; see [setnewer-and-expiry.md](setnewer-and-expiry.md) |
| 15 | On some machines no scenario could reach its nodes. | The test's namespaces inherited `arp_ignore=1`. | They reset it. |

### Changes to existing tests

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

### The auditor's own mistakes

- The first library cleared `O_DIRECT` only in `open`, but the JVM also sets it with `fcntl`. The descriptor's flags showed that.
- The first `table-loads` took a killed process's files for a new load, so its second kill came too early.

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
| 4 | By reading: a late store could be logged over a newer record. | A checkpoint between two lookups of a key; see [bugs-storage.md](bugs/bugs-storage.md). | Proved by `StateLoaderTest`, and fixed |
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

## Runs on development builds of 0.7.0, and on 0.5.0

These runs of 0.7.0 had three to seven vCPUs each, of a loaded machine. **None lost an acknowledged write or gave a wrong answer,** but six of the fifteen failed for the reasons below.
Those marked * ran on commit 6d44a121 and a disk. The others ran on 4585491c or c7590006, on tmpfs and at the lowest CPU priority.

| `bench audit --scenario` | Calls | Result |
|---|---|---|
| `crashes`\*, `restarts`\*, `purges`\*, `table-loads`\*, `damage`, `partitions`, `clock-jumps` | 7,973,262 | Passed |
| `rollbacks` | 805,292 | Failed: a `SET` got `UNCERTAIN` without a fault. |
| `backups`, twice | 3,747,567 | Failed: in each run a `DEL` got `UNCERTAIN` without a fault. The first also had the [audit's defect](promise-audit.md#the-audit-of-070). |
| `moves`\* | 883,591 | Failed: 14 calls got `NOQUORUM` during the joins, while eleven nodes saturated six vCPUs. |
| `moves` | 1,143,566 | Failed: a `GET` got `NOQUORUM` without a fault. |

Of 953,191 calls without a fault, 57 failed. All but six were lost to a report; both kinds are [known issues](../docs/known-issues.md#contended-keys) of contended keys.

`bench audit --scenario deaths --bulk-keys 30000` ran twice, with nine nodes on three vCPUs. Healing replaced all 20 machines each time without a command, 19 of them by a clone,
and restored three copies 30-58 s after each death. All 8,208,056 calls had a legal order. Both runs still **failed**: five conditional writes on commit 845fa00d, and two on 0af8c81c, got `UNCERTAIN`
on contended keys, long after a death and while the CPUs were saturated. With the present forwarding lease, on commit 886764f7 and a busier machine, it has not passed either. A run shortened to
eight deaths had one `NOQUORUM` after 1.2 s in 1,764,748 calls, all in a legal order. Another had 11 failed calls in seven deaths, and was stopped.

| Run | Requests | Result |
|---|---|---|
| `bench faults` | 411,190 | Passed. 25% failed, because its clients keep calling dead nodes, and overlapping faults often leave no majority. |
| Five joins and two leaves under the fleet workload | 1,163,852 | Passed, with no failed request |
| The same\*, followed by `kill-node pause-node isolate-node empty-disk` | 2,014,870 | Failed before the read-back. One request got `NOTREADY` at a joiner. `empty-disk` then kept a rack down until its restart proofs had lapsed, which needs `confirm-disk`. |

```sh
bin/tessaline bench faults --seed 105 --duration 120 --rate 1500 --memory 256m --node-java-options=-XX:TieredStopAtLevel=1
bin/tessaline bench scenario churn --nodes 7 --memory 1g --keys 200000 --cold-keys 20000 --rate 5000 --routing slots --mget-fraction 0.2 --delete-fraction 0.05
```

On commit 3d3697b0, whose audit accepts those known issues, eleven scenarios passed with 15,662,757 calls: `moves`, `reboots`, `rollbacks`, `backups`, `replacements`, `clone`, `conflicts`,
`full-disks`, `wrong-clocks`, `log-growth` and `overload`. Each ran once to its end, on tmpfs and five to twelve vCPUs. The `churn` command passed too, with no failure in 1,066,350 requests.

The scenario `proxies` passed with 1,469,234 calls on three vCPUs, after [a first run](faults-through-proxies.md#the-audit) in which 22 reads and blind writes had failed.

#### Earlier releases

The runs below are of release 0.5.0, and missed the bugs that [0.6.0 fixes](../CHANGELOG.md). They have not been repeated on this release.

Each run was made once. Up to five clusters shared 16-18 AMD EPYC vCPUs of one virtual machine, and saturated them.
**No run lost an acknowledged write or gave a wrong answer.**

They lacked two of that release's fixes: to `/ready` of a replacement, and to the admission of small commands beside large ones.

| Run | Size | Result |
|---|---|---|
| `crashes`, `restarts`, `moves` and `overload` with `--memory 2g --bulk-keys 300000` | 8,468,920 calls | Passed |
| 62 emulated power losses, in four runs | 16,041,173 calls | Passed |
| Jedis and Lettuce in cluster mode, beside the audit's clients, through overload, kills, restarts, pauses, joins and a leave | 3,296,628 calls, 390,539 of them theirs | Passed. 221 of their calls failed, all in phases with kills, restarts or pauses. |

These runs were made before client buffers were reserved for stalled pipelines, and were not repeated. Up to seven clusters shared 32 vCPUs.

| Run | Size | Result |
|---|---|---|
| Cluster clients through stops, kills, a pause, a partition, joins and a leave: Jedis, Lettuce, and one that resends or drops each redirected command | 764,050 calls | Passed |
| `import` through kills of a rack, of all nodes and of the command, a pause, a partition and a join; `restore --match` through a kill | 601,273 calls | Passed |
| `bench backup --keys 100000 --cold-keys 590000` on tmpfs, without faults | 10 GB per node, restored and read back | Passed |

The power losses, cluster clients and imports used the audit's checker with drivers that are not in this repository.

#### Power loss

**The power losses were emulated on one machine; none was physical.** Each node had its own ext4 file system, on a loop device whose backing file
emulated a drive with a volatile write cache. A loss killed the node, discarded its page cache and its restart proof, and dropped a random 10%, 50% or 100% of the sectors that
were not yet flushed.

The losses struck one node, a rack, two racks or all nodes: under load, during start-up, and while a joiner received records. Four struck an idle cluster.
Every node restarted intact and without an operator, and the replicas ended equal.

| `--memory` | Disk | Storage logs | Losses |
|---|---|---|---|
| 128m | 1.5 GiB | At their smallest size, because space was low | 40 |
| 128m | 12 GiB | Grown to six times their memory | 8 |
| 2g | 12 GiB | Growing to 22 GB in all | 14 |

As a control, the drives ignored flushes for 2 s before a loss. The checker then rejected 1,914 of 14,057 keys.

#### Limits

- These checks had about a dozen nodes at most; scaling.md has larger clusters. The nodes under faults had at most 2 GiB, and no optimizing compiler.
  Only the runs with `--memory 2g` used ZGC and the warm-up.
- Real drives, real reboots, file systems other than ext4, and TLS under faults were not tested. Of the client libraries, only Jedis and Lettuce ran under this checker.

[journal/promise-audit.md](promise-audit.md) has the evidence for each promise, and the methods in detail.
The fault runner and the scenarios also caught each of four [defects](fault-testing.md#injected-defects) that were put into a copy of the server.
