# Open bugs, leads and attempts

The state after the first fixes that follow 0.7.0. The [README](../README.md#known-issues) lists the bugs for users. A `*` marks a test that is expected to fail, and an N number is a row of the list of known bugs of 0.7.0.
Model testers found the new bugs.

## Lost writes and wrong answers

| Bug | Test | Attempt, and what is left to try |
|---|---|---|
| A library runs its block without its `WATCH` after it changes its connection: ioredis by its own reload (6 of 13,676 in a join with pipelines), and redis-py, Lettuce and node-redis after a broken connection. | `RedirectTest.blockFailsAfterItsLibraryHasMovedItToAnotherConnection`* | The node no longer causes it; see [the bug](bugs/bug-redirect-drops-a-watch.md). The new connection shows no trace of the watch. |
| redis-py's asyncio cluster client closes all connections at every fifth `MOVED`, and resends (N9). | `LateCommandTest.resentWriteTakesEffectOnce`* | `reinitialize_steps=0` avoids it. Not tried: fewer redirects for that library. |
| phpredis returns `false` for `NOQUORUM`, which it takes for Sentinel's code. | `RedirectTest.failsAReadWithACodeForWhichPhpredisThrows`* | Only another code helps, which would break the programs that match this one. phpredis sends no library name. |
| An abandoned write runs if the close is behind over 1 MiB of input (N9). | `LateCommandTest.runsNoAbandonedWriteAtTheStartOfALargePipeline`* | Not tried: refuse such input only after a known pause of the node. |
| A write overtakes a redirected one if the client sends for 1 s without reading, or if the target dies during that wait (N5, N6, N10). | `RedirectTest.newWriteFollowsTheRedirectedOnes`* covers only ioredis | [The rest is fixed](bugs/bug-write-overtakes-an-unread-redirect.md). |
| `restore --match` with times revives a key without reports that was deleted outside them (N16). | `WriteTimeTest.aRestoreLeavesAKeyThatWasDeletedAfterItsTimesAndPurged`* | No code was tried. After the purge, a bad `DEL` and a good one look alike, so skipping such keys would break the documented undo. Left: refuse unless a flag chooses. |
| A restored field from `HSET` refuses a replayed report. | `WriteTimeTest.aRestoredFieldYieldsToAnImportedReportFromAfterItsHset`* | Fixed for strings. Hashes need a new encoding. |
| Under wrong clocks in two racks, a duplicated store whose first reply is lost gives `ERR` for a report that was read (N2). | `ProposalRetryTest.aReportThatWasReadIsNotRefusedAfterADuplicateOfItsStore`* | [The other cases are fixed](bugs/bug-refused-report-was-read.md). |
| Under such clocks, the marker of an `HDEL` below a valid future report hides reports. So do the last 4 s before a wrong floor (N8). | `HashUpdatesTest.futureReportOfOneFieldDoesNotHideTheWrongMarkerOfAnother`*, `FutureTimestampTest`* | See [the bug](bugs/bug-reports-dropped-below-a-wrong-floor.md). |
| A paused replica whose volume ran elsewhere is stale below level 5, or if its peer's clock was ahead by the length of the pause (N1). | `DetachedVolumeScenarioTest.resumedProcessDoesNotAnswerTheReadOfAPeerDuringAnUpgrade`*; none | [The other cases are fixed](bugs/bug-stale-read-after-a-shared-pause.md), in the simulator only. |
| Two racks roll back silently if the third saw nothing after the snapshots (N7). | `TwoRackRollbackTest`* | No trace exists. |
| A log that has diverged from a common snapshot votes as intact. | `ForeignRecordsTest.distrustsALogThatHasDivergedFromACommonSnapshot`* | Not tried: an entry per epoch in the log. |
| A server that has not learned level 6 restarts a scan. | `RespServerTest.serverThatHasNotLearnedLevel6ContinuesAShortCursor`* | [One fix was worse, and is undone](bugs/bug-scan-cursor-overflows-in-clients.md). |
| `recover` from one cut-off copy can show an accept that lost. | none | [No fix is possible](bugs/bug-backup-holds-a-refused-write.md). Below level 6, a backup can also hold a `SET` that got `NOQUORUM`. |

N13 to N15 and N17 stay stated limits.

## Crashes and memory

| Bug | Test | Attempt, and what is left to try |
|---|---|---|
| **A proxy runs out of heap** with 2,000 to 4,069 clients that pipeline `GETEX` of 3,900-byte keys with 4 KiB values, beside 21 that run `MULTI`, `SETRANGE`, `GETRANGE`, `EXEC` on 8 MiB. | `BufferBudgetTest.allConnectionsHoldAtMostTwiceTheBudget`*, which is not sufficient | [One fix was rejected](memory-accounting.md). Left: keep the results of a local block as objects, and grant the small value from a bounded pool. Long keys alone hold 74 to 80 of 92 MiB, so other mixes probably crash too. |
| A client of other keys waits up to 1.8 s behind thousands of busy connections; the goal is 250 ms. | `TurnSchedulerTest`* | Measured only on shared CPUs. The evaluations of different keys have no common limit per turn. |
| A running operation can get `OVERLOADED` (N45), and a half-closed client is refused (N46). | `RefusedGrowthTest`*, `LateCommandTest`* | Both are partly fixed. |
| `--memory` does not cover the process (N41), and cold nodes or a purge backlog delay requests (N48). | none; `WarmUpIT`*, `ExpiryThrottleTest`* | [Analysis only](memory-accounting.md). |
| A proxy with TLS exceeds 256 MB (N40). Updates of 8 MB time out (N56). | none | The first was not measured again. The second did not recur in the stress test. |

`bench stress` has no TLS, and prints refusals without failing; 9 of 80 rounds had some. Its seed 154, two nodes racing on a hash of 64 KB, gives 10% `NOQUORUM`, probably N35. Results are reserved now, so the limit in `shouldForward` could rise.

## Outages, load and contended keys

| Bug | Test | State |
|---|---|---|
| Admission collapses when the round trip rises, and nothing bounds the sum of the proxies' windows (N32, N38, N39). | `FleetAdmissionTest`*, `WindowControllerTest`* | Not tried. Both show in `BottleneckModel` within a second. |
| A proxy has about 190 reads in flight per replica. | `DistantProxyTest`* | Not tried. With a reservation of 64 bytes the test passes. |
| The slot map is computed on the control loop (N19, N54, N55). | `SlotMapPacingTest`* | Not tried. |
| A forwarded write is lost with its home (N33). Races end `UNCERTAIN` without a fault (N34, N35). | `ForwardingTest`*, `ProposalRetryTest`*, `HotKeyTest`* | Reads and `SET`s are fixed. The history per key is not built, so the checks N62 to N64 still excuse those writes. Two seeds of N52 are N34. |
| Healing waits after a bad block (N23), and after a death at level 4 (N24). | `SpareReplacementTest`*, `HealingRestraintTest`* | Not tried. `nodeIsNotExcludedDuringAnUpgrade` asserts the present rule. |
| Seed 9340779 on e45b58ef: a joiner polls the clocks of departed members for 1.55 s. | `ClusterTimeTest.aNodeThatStartsWithAStaleViewFindsTheTimeOnceItsViewIsCurrent`* | Restart the round when the view changes while the time is unknown. |
| A bad block with the checkpoint row quarantines the copy. The log's records of lost tokens are erased (N11). | `BadBlockTest`*; none | The first needs a second copy of the row. |
| `check-stop` judges link faults, and everything below level 6, by its own model; `/ready` counts racks (N42). | `DiskFaultTest`* | Ranges that move use `QuorumRule`. |
| systemd stops an idle node whose volume vanishes, so healing waits an hour. | none | Read, not run. |
| Spring with Jedis fails multi-key calls after a restart. | `RedirectTest.redirectsALightlyLoadedJedisClientAfterAJoin`* | Not tried. |
| Datagrams can be replayed, and a holder of the proxy secret can pose as a node (N18). Nodes with passwords but no cluster secret admit a joining node. | none | The first two need formats. The last only gets a warning. |

N25 to N31, N36, N37, N43, N44, N47, N49 to N51, N53, N57 and N58 are unchanged. The promises that the shorter manual dropped, and its contradictions, are not restored yet.

## Promises and checks that became narrower

Each needs a decision, or a stricter replacement.

- P1's majority counts a rack once after its handoff is fenced, and `DurableWriteChecker` follows that. Two racks still hold every write.
- A stalled backup fails after one to three minutes, not one. The manual no longer says that every `SET` during a job stays; no release did that.
- `JobWriteTest` now requires a node to refuse a ticket that a purge has passed. The command reads the key again.
- `CloneScenarioTest.twoRolledBackRacksWaitForTheWritesOfTheThird` needs `recover`. `StoreCloneScenariosTest` forbids a second verification of a file, instead of requiring exactly one.
- `RespServerTest.clientThatNeverReadsIsThrottledAndThenDisconnected` was flaky, and now bounds the time instead of the input.
- `BufferBudgetTest.runningReadGetsFreedMemoryBeforeALaterCommand` makes the claim itself. `ConnectionLimitsTest.writeThatMayBeAppliedWaitsForRoomWithoutStartingAgain` has larger values, to fill the bypass pool too; no tester has checked that.
- Three tests of redirects allow one 1 s later, and `laterWriteFollowsARedirectThatStaysUnread` has a stopped clock.
- `HashSpecification` accepts the rules of both releases throughout a run with an upgrade. The audit's `HashClient` counts `EXECABORT` after a watch as nil.

N61 and N65 are strict again, and N66 except that random jobs never overlap `recover`.

## Fixes that no new tester has tried

- The restart of a paused restore task, the return to reading cursors by the level, the expiry of a refused `WATCH`, and the staggered pushes to node-redis.
- On real processes: `WitnessRemover`, the lease after a shared pause, the stored announcements of stops, the delay after repeated exits, and a proxy's `--cluster-name`.
- The unit under systemd, the alert rules in Prometheus, peer TLS, and a foreign log or tables.
- The audit's scenarios and the older mutations have not run on this code. The simulator's backups are converted as a restore does, but not loaded into a second cluster.

## Fixes whose tests are incomplete

- No test of their own: `NodeWorker.STALL_TIMEOUT`, the command's list of undecided keys, and `ReplicaSummary.hasUnrestoredRanges`. Only a script shows the disconnect of a stalled TLS client.
- Not run without their fix: `S3FaultsIT.aCommandFailsIfTheServiceNeverAnswers`, `NodeWorkerTest`, `serverBelowLevel6ReadsASmallCursorAsRelease7Does`, and the check of a returned slot in `RedisImportIT`. The testers' scripts showed those bugs.
- The tester's script for a bad block of an index now fails its setup, probably because it awaits a loss. `BadBlockTest.badBlockOfAnIndexCostsNoRecord` shows the case.
- Testers read the changed tests of the commits that they were given, not of all. The stricter checks of `DeathsScenario` and `LostRaces` were compiled, but their audit did not run.

## Leads

- **Backups and jobs.** A whole restore drops the value time that lets reports replay over a restored string. `import` gives a report with a relative expiry another version, so a repeat could extend it. An empty cluster is backed up unless the latest backup is of another cluster.
  Not run: hashes in repeated tasks, a hung NFS mount, a full location, Object Lock.
- **`import-redis`.** Its first connection still evicts a few keys of a full cache, and evictions on a primary that waits for its turn are not counted. It refuses a full `volatile-lru` server that could evict nothing.
- **Clients.** 3 of 6 phpredis processes with `WATCH` died in three simultaneous joins; on 0.7.0 none died, and four lost an update. Lettuce sends the rest of a block outside `MULTI` when a proxy restarts. Redisson's atomic batches got `EXECABORT`s in cluster mode.
  ioredis adds no `keyPrefix` to `HSETNEWER`. A config line that is a bare secret is echoed as an unknown setting.
- **A possible regression.** `ProxyFleetIT` with TLS failed once in CI on saturated CPUs. On two CPUs, below the three that it needs, this code failed 2 of 3 runs with timeouts during the start, and 0.7.0 none of 3. Both passed once on three. The cause is unknown.
- **Another.** The script of the fixed bug [H16](bugs/bug-H16-H27-wrong-redirects.md) failed once on shared CPUs: 12 of 94,130 small Jedis pipelines threw `MOVED` in a join and three restarts. On idle CPUs it then passed twice, and once on 0.7.0. The rules for redirects have changed; 0.7.0 was not run under that load.
- **Proxies.** After 4,000 clients with a waiting `KEYS` had closed, new connections were refused for a minute. Twice, 40 `SET`s of 8 MiB got no reply in 6 s beside a paused node. `/ready` once stayed 200 for 16 s with one rack.
- **Healing and storage.** At a low `--stream-rate`, a catch-up got far less than two joins. A full `metadata/` volume is logged every second, and `status` shows another volume. The truncation of the log is not synced before `EPOCHS` names the new salt.
  `Scrubber` reads neither the purge candidates nor the promises. `RollbackCheck` ignores the progress of a reused generation. The size of `GET_REPLICA_STATES` at scale is unknown.
  Not run: a `--replace` that races a spare, absorption above 80%, a takeover clone's free space, the descriptors of exports, and the growth of the log.

## What the testers found

| Tester's part | Code | Lost write or wrong answer | Crash | Other | Still open |
|---|---|---|---|---|---|
| A record against every promise, with power loss | 0.7.0 | 0 | 0 | 3 | 1 |
| Stock libraries | 0.7.0 | 5 | 0 | 4 | 4 |
| Backups, imports and `recover` | 0.7.0 | 4 | 0 | 3 | 1, and 1 in part |
| Fixes of healing, storage and the upgrade | Fixed | 0 | 0 | 1 | 0 |
| Fixes of jobs and the protocol | Fixed | 2 | 0 | 1 | 1, and 1 in part |
| Fixes of `WATCH`, proxies and guards | Fixed | 3 | 0 | 2 | 1 |
| Crashes by valid commands, for 25 minutes | Fixed | 0 | 4 | 0 | 1 |
| Later fixes of healing and forwarding | Fixed | 1 | 0 | 0 | 0 |
| The last repairs | Fixed | 3 | 0 | 0 | 0 |

On b7746b05, 62 of 64 scripts of the bugs of 0.7.0 pass; those of the fleet's load were not run. One replays an append-only file, which the manual no longer advises, and one needs another JDK.
Of the scripts of earlier bugs, 93 pass; one needs btrfs, one is H16, and the rest did not run.

The recorded loads had a valid order: 2.6 M calls on 0.7.0, and about 4.4 M on the fixed code, under faults, healing and upgrades.
