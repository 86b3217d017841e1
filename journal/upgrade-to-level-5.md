# The upgrade to feature level 5

## Problem

Members raise their [feature level](feature-level.md) at different times. Up to level 4, a late member could take a
peer's new format as it came: it stored level 4's tombstones with an expiry without raising anything. A promise
is different, because it must be obeyed as well as read. A member at level 4 that held one could:

- be downgraded, since its `FORMAT` still admits 0.6.0, which would then find log entries that it cannot read;
- pass an extension on to a 0.6.0 process, for example in a write-back;
- vote for the store of a 0.6.0 coordinator, which knows no vote rule.

The last two need a 0.6.0 process after the deciding poll. That is the known race of a downgrade during that poll.

## Options

These were compared on paper, and only the last was built.

| Option | Why not, or why |
|---|---|
| Storage raises `FORMAT` before it writes an extension | It covers only the first case. A coordinator passes on records that it never stores. Storage does this too, as a local invariant. |
| Every decoder of records raises the level | Stores, replies, change lists, transfers and backups each need a hook, in the server and in the simulator. The raise must then be made in memory, before it is durable. |
| Two phases: all members exclude 0.6.0, and only then does any write an extension | A member that starts on an old copy of its directory is at level 4 again, so the reactive rule is needed anyway. |
| Drop the messages of a higher level until the raise is durable | Requests fail during two syncs. |
| **Every message carries its sender's level, and the dispatcher defers those of a higher one** | One rule covers every present and future format. Whoever has seen an extension is durably at level 5. |

Datagrams had the level already. A frame gets two bytes at level 5, and none below, so 0.6.0 reads the same bytes as before.
A frame that is open when the level rises is finished first, since it would otherwise announce level 4 for a later message.

**Costs.** Each member delays its peers' messages once, for the syncs of `FORMAT` and of one metadata batch. The queue holds
32 MiB per loop. A member whose disk hangs at that very moment hears nothing from its raised peers, heartbeats included, until the
disk recovers. The level now also spreads with the first message instead of the next poll, which had taken up to 500 ms.

A starting process must read the replies of members at any level, so its control loop defers nothing until it is a member. It stores
no record before then, and it must not write metadata before the verdict on its directory.

## When level 5 began

The times of `restore --match` cannot select a write whose time was in a hidden record of 0.6.0, or was never stored. So the command must
know from when write times are complete. The time of the first raise is too early, since other members still write by the old rules.

A member at level 5 asks its peers for the time, and adopts any that it gets. If none has one, it takes the present plus the 3 s by
which coordinators' times can differ, once every member has answered at level 5. No agreement is needed: each such time is a valid bound. New and wiped
members learn it by the same poll, and founders at level 5 store 0. A member that dies between the deciding poll and this one delays the time until
it returns or is removed.

## Old releases

`OLDEST_SERVED` rose from level 2 to level 4, which removed the code that only talked to running nodes of 0.4.0 and 0.5.0. A stored directory of any
level goes straight to level 4 at its first start. The request that reserves founders needed a new type: 0.6.0 answers the one
of level 4, so a new initiator would have created a level 5 cluster with a founder that cannot enter it.

A new replica does not raise its reservation fence. So a job of 0.6.0 fails on a key that needs one, once two of its replicas are upgraded.
With one upgraded replica, both others have the fence, and every later quorum sees it.

The reproduction scripts of [H4](bugs/bug-H4-hangs-during-an-upgrade.md) start a cluster of 0.4.0, which this release refuses. They no longer apply in that form, and pass with 0.6.0 as the old release.

| Script | The test that covers its case |
|---|---|
| `upgrade-loop-never-starts` | `UpgradeIT.loopOfTheManualUpgradesEveryNode` |
| `full-disk-cannot-leave-during-upgrade` | `FeatureLevelTest.restartedMemberWithAFullDiskCanLeaveBeforeTheLevelRises` |
| `replace-waits-silently-during-upgrade` | `ReplacementTest.replacementDuringAnUpgradeProceeds` and `replacementWhosePredecessorIsNeverAskedToLeaveIsReported` |
| `last-old-node-never-finishes-leave` | `FeatureLevelTest.lastOldMemberBlocksTheLevelUntilItHasStoppedAfterItsLeave` |

## Evidence

| Check | Result |
|---|---|
| `LevelChangeTest` and `FeatureLevelTest`, with the deferral removed | 8 of 31 cases fail; five store a promise below level 5. |
| `LevelChangeTest`, 150 seeds of each case | No wrong answer. The checker left one history undecided. One read carried a version that nobody had stored, which no client sees, and which is fixed. |
| `bench audit --scenario upgrade` from 0.6.0, on three vCPUs | 1,317,721 calls, and no violation. An earlier run failed on the refusals of `RESTOREREPORT`, which the audit now expects. |
| Commands of both releases against nodes of both, by hand | `init`, `status`, `export`, `check-stop` and `backup create` work in a mixed cluster. |

## Wrong guesses

- The first `LevelChangeTest` required that no request fails, with syncs of up to 20 ms. Four of ten seeds failed. The level change was not the cause: a cluster
  that began at level 5 failed 0, 1, 34 and 195 of 3,155 requests on four keys, at 1, 5, 10 and 20 ms per sync. Those are contended `DEL`s, and the writes behind them. The test now checks
  availability with fast disks, and only the answers with slow ones.
- A far-future key cannot be stored with `--max-event-time-lead-ms`, whose maximum of a year would let the fixture age. The nodes that wrote `format-5.zip` first ran with their clocks in 2096.
