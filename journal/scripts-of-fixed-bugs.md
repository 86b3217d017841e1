# The scripts of earlier bugs, run against 0.7.0

## Problem

Model testers wrote a script on real processes for the bugs L1-L15, W1-W12, E1-E7, T1-T12 and H1-H22 (except H11), which 0.6.0 fixed. The scripts are not in this repository.
Release 0.7.0 replaces the reservations of jobs and the path of `DEL`, so any of these bugs could return, and a script could depend on a removed mechanism.

## Result

98 of the 100 scripts ran on 1b4841b0, up to 14 at once on ten vCPUs of a busy machine. None showed a regression. Those of E1, T8, H2 and H3 ran again on 3d3697b0, which changes `KeyQueue`, and all ten passed.

| Bugs | Scripts run | Passed in the first run | Did not pass |
|---|---|---|---|
| L | 20 | 19 | L14 |
| W | 14 | 14 | |
| E | 12 | 12 | |
| T | 16 | 14 | One each of T2 and T8 |
| H | 36 | 34 | One of H3, and H8 |

The two scripts of [H22](bugs/bug-H22-leave-commands-saturate-receivers.md) need a whole machine, and did not run.
Three scripts of bugs that 0.7.0 fixes also pass: the redirect loop of `MGET`, the [withdrawn claim](bugs/bug-H86-withdrawn-claim-deposes-restarted-owner.md), and the [full standard error](blocked-log.md).

## Scripts that need an adaptation

| Bug | Script | Why it does not apply as written | Adaptation, with which it passes | The test that covers its case |
|---|---|---|---|---|
| [L14](bugs/bug-L14-failed-sync-of-a-load.md) | `failed-sync-of-a-load-discards-records` | Since 0.6.0, RocksDB names its tables through a descriptor, so the shim injects no error. | The shim resolves the target of `link` with `realpath`. | The `FAILED_SYNC_OF_A_LOAD` cases of `IoErrorTest`; `DiskFaultTest.keepsItsRecordsIfTheFileOfALoadIsDeleted` |
| [H4](bugs/bug-H4-hangs-during-an-upgrade.md) | `upgrade-loop-never-starts` | It upgrades from 0.4.0, and a [rolling upgrade](upgrade-to-level-5.md) now needs 0.6.0. | The old release is 0.6.0. | `UpgradeIT.loopOfTheManualUpgradesEveryNode` |
| H4 | `full-disk-cannot-leave-during-upgrade` | The same | The same | `FeatureLevelTest.restartedMemberWithAFullDiskCanLeaveBeforeTheLevelRises` |
| H4 | `replace-waits-silently-during-upgrade` | The same | The same | `ReplacementTest.replacementDuringAnUpgradeProceeds` and `replacementWhosePredecessorIsNeverAskedToLeaveIsReported` |
| H4 | `last-old-node-never-finishes-leave` | The same | The same | `FeatureLevelTest.lastOldMemberBlocksTheLevelUntilItHasStoppedAfterItsLeave` |

The table of results counts the scripts of H4 with that adaptation. No script needed one for the required `--cluster-name` or for the [removal of reservations](jobs-on-proposals.md).

## Failures on saturated CPUs

These four failed while the ten vCPUs were saturated. No script, limit or product code was changed for the later runs.

| Bug | Script | First run | Later runs | The test that covers its case |
|---|---|---|---|---|
| [H3](bugs/bug-H2-H3-waits-and-deadlines.md) | `late-error-in-operation-window` | The slowest errors of its two rounds took 2.65 and 3.08 s; the limit is 2.5 s. | Both releases at once, under load: 2.45 and 1.93 s, against 2.34 and 1.95 s for 0.6.0. | `WaitingRequestTest` |
| [H8](bugs/bug-H8-silent-peers-take-frame-budget.md) | `silent-rack-takes-frame-budget` | 12 of 60 writes failed, and five more before the fault. | Both releases at once, under load: 3 of 64 failed, against 18 of 51 for 0.6.0. Alternated twice without other large runs: 0 of 112 in all four. | `PeerConnectionTest.silentPeersLeaveRoomForALargeFrameToAHealthyOne` |
| [T2](bugs/bug-T2-check-stop-over-http.md) | `check-stop-of-a-rack-is-malformed` | In the setup, `init` of 68 nodes gave up on one founder after over 90 s. | Alone, it passed in 27 s. 0.6.0 was not run. | `HttpServerTest.pathCanNameAWholeRack` |
| [T8](bugs/bug-T8-commands-return-early.md) | `confirm-disk-returns-early` | In the setup, `status` did not ask for `confirm-disk` within 25 s of a node's start. | It passed twice, and once on 0.6.0, with 38 s until the confirmation in all three. | `DiskConfirmationScenarioTest.leavingNodeIsNotReadyUntilItsConfirmationTakesEffect` |

Only for H8 does the comparison show that load is the cause. For the other three it is an inference: the failure did not recur, and the scripts delete the logs of their nodes.

## Limits

- Most scripts ran once, and those that depend on a race can pass by chance.
- No client of E1's `abandoned-writes-leak-heap` timed out, so that script did not exercise the reset after a timeout. `RetainedHeapTest` covers dropped commands.

## After the cluster port and the temporary file

On commits between 727f4c64 and 6d2b661d, 57 scripts ran again on saturated vCPUs: all of L and W, and those of E1, E2, E4, E5, E7, T2-T6, H2, H3, H14, H15 and H20. None showed its bug, and 52 passed.

| Script | Why its setup failed |
|---|---|
| L14 | As above |
| E1's `moved-retains-large-values`, E4's `redirect-records-exhaust-heap` | They expect the client port in the slot map, and `MOVED` on it. Both pass if they use the [cluster port](cluster-port.md). `RetainedHeapTest` and `RedirectorTest` cover their cases. |
| T2's `check-stop-of-a-rack-is-malformed` | `init` of 68 nodes on three vCPUs gave up, as above. |
| T5's `remove-accepts-up-node` | A status document lacked the member, at a load average above 100. |

## Before the release

All 100 scripts ran on a saturated machine: those of E, T and H on 7bbf5808, and those of L and W on 77f27a38. 96 passed, with 0.6.0 as the old release.

- L14 and the two scripts that expect `MOVED` on the client port failed their setup, as above.
- H22's `row47-crash-after-start-detected-late` **failed**: its crashed node was DOWN everywhere after 10.1 s, and the limit is 10. It starts 300 nodes and needs an otherwise idle machine, which it did not have.
- Eight scripts of bugs that 0.7.0 fixes passed on 77f27a38. That of the `MGET` loop needs the cluster port, and 20 s for its first redirect.
