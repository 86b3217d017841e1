# A restart proves its disk, or asks both witnesses

## Problem

Up to 0.3.0, a node voted after hearing from one witness unless something showed that its directory was old: a marker with
another inode or creation time, or a peer that remembered a later position. Neither sees a volume snapshot while the peer
that knows better is down. Against 0.3.0, `RestoredDiskIT` gets answers from a restored node and a lagging one, both with a
snapshot (the marker kept by a hard link) and with `cp -a` over the existing files. In the `clone` audit, the minority answered 502 of
1,303 calls, the history was not linearizable, and the clone stayed after the heal.

## Options

Only the first two and the last were built; the others failed by argument.

| Evidence | Verdict |
|---|---|
| Anything inside the directory | A snapshot restores it too. |
| Always ask both witnesses | Safe, but a killed process would not serve with two of three replicas up. It remains as `--require-both-witnesses`. |
| Poll the peers for longer | The peer that knows may be the one that is down. |
| The boot id, stored in the directory | Misses a restore without a reboot. |
| A record of a clean stop, on another disk | Misses every crash, and machine snapshots include that disk. |
| A mapped file on tmpfs with the durable positions | Chosen. An update takes 8 to 9 ns (four loops of 50 M on a busy host), once per sync. |

The price is that a machine that reboots while another replica is down waits for it. If that replica lost its disk, its
takeover and the restart wait for each other. Nothing can end that wait safely, because it looks exactly like damage in two
racks, so the operator has `confirm-disk`, and `--trust-disk` says it in advance.

## Details that matter

- **No restart may turn unproved into proved.** The file stores the verdict, and says PROVED only once the marks on the ranges
  are durable. The marks then carry the doubt across later restarts.
- **Positions alone are not enough.** A directory that ran elsewhere and was rolled back there can be ahead of this machine's
  file. So the file names one opening, by the random epoch id of the change log. While the next id becomes durable, both are
  accepted, so a kill at that moment loses nothing. A file lock takes the place of a process id, which containers reuse.
- **The position is stored before a frame is visible,** not just before its acknowledgement: a read can count a replica as
  holding a value.
- **A reboot must keep its repair cursors.** 0.3.0 dropped them for a copy, whose files need not be of one instant, and then
  compared every key: 32 to 44 s per 20 M keys. That is too slow for every reboot. The parts now check each other instead. The
  metadata counts the table loads, which bypass the log, at the cost of one more flush per load. The tables record the log
  position that their checkpoint relied on.
- **A confirmation names a process.** A delayed datagram could otherwise confirm a disk that was restored afterwards.

## Clones

Requiring both witnesses gives one majority, but not a quiet heal. Each of the first three rules has a mutation that fails
`CloneScenarioTest`.

| Without the rule | Rule |
|---|---|
| The original hears of the clone's higher generation, and exits. | The processes compare ranks, and one that votes outranks one that does not. |
| The clone leaves a restart entry at its one witness, which deposes the original after the heal. | An unproved node writes no entry until both witnesses answer, like Raft's pre-vote. |
| The clone can reach its second witness before gossip reveals it. | After a silent witness, a node at a new address waits 5 s. |
| A restart of the original counts as stale, because a peer saw the clone's generation. | A proved directory ignores later generations. If the clone voted, either witness deposes the original. |

A clone that restarts during the partition may no longer know its original's address. It can then win the race; it has
caught up from both witnesses by then, so that costs no write. Two processes with the same address never meet.

## Simulation

Schedules now reboot a third of the crashed nodes, roll disks back with default settings, start clones, and confirm disks that
were not restored. Trusting an unproved directory, as 0.3.0 did, fails `LOST_STORE` at seed 50. Clearing the marks at a second
restart survived 2,000 seeds, so a directed test covers it.

Seven of the first 4,400 seeds with name conflicts deadlocked. `confirm-disk` refused a name that two members had, and the
loser of the conflict could not leave until the range that waited for the confirmation was served. The node that receives
the command now takes an ambiguous name to mean itself.

One of the next 10,000 seeds failed `P1_DURABLE_WRITE` with 2 of 4 copies. A clone was receiving a range, and its original, as
the coordinator, answered for their node that it was not. Release 0.4.0 exempted cloned receivers in the checker. Since 0.5.0 the
exemption is gone, and the product changed instead: a refusal counts only from the pending process itself, or from a successor whose
proof shows that the pending process has ended. Counting only the first would have refused writes whenever a receiver restarts
beside a dead owner. A flag in the reply would have needed a feature level, so any other process omits that entry from its state.
A receiver that rebooted beside a dead owner takes the range over after 15 s, so that writes do not wait for an operator.

## A proof lapses

In 0.4.0 a proof was valid until the machine rebooted. A volume could move to another machine, run there on a truthful
`confirm-disk` with one witness, and a snapshot from before the move would still match the first machine's proof. Together with
the witness that had been down, it served 200 of 200 stale values.

| Option | Verdict |
|---|---|
| Tell the first machine, or the peers | The snapshot and the lagging replica were both down throughout, so nothing distinguishes their state from a plain restart. |
| A lease: the proof lapses, and a confirmation waits longer than that | Chosen. It is the only information that reaches a stopped node. |
| Trust a lapsed proof once the other witness has lost its role | It would spare a `confirm-disk` during a rebuild, but gives stale reads if that witness is wiped instead of killed. Not built. |

The lifetime of 30 s is both the longest stop after which one witness suffices, and the wait of `--trust-disk` after a reboot.
The age is taken when the directory is locked, so a long recovery does not count. A lapsed proof still exposes an outdated directory.

## A jump of the wall clock

The first lease lapsed by the boot clock or the wall clock, since a hypervisor's pause stops the former. `bench faults` seeds 101 and 103 then
stayed unavailable: a wall clock jumped by minutes while its node was down for 8 to 11 s, and another rack lost a disk before that node had
caught up. The simulator missed it, because its proofs aged by the true time. They now age by the host's two clocks.

| Option | Verdict |
|---|---|
| The boot clock alone | A paused machine whose wall clock is right would trust the snapshot. |
| Cluster time | It follows the wall clocks, and those seeds step all of them. |
| A witness states when it last heard from the node | In seed 103 every process was killed, so none knows. |
| Trust the proof once the other witness has lost its disk | Passes the seeds, but a node whose clock is corrected during a restart still waits while a replica is only down. |
| Delay the start until a peer has answered | A node without a running peer could not serve `recover` or a join. |
| Compare boot clocks with other racks (chosen) | An offset between two boot clocks survives restarts and steps, and changes if either machine pauses or reboots. |

The doubt is a third state of each range's mark, so it survives a second restart, and the check cannot clear a mark that a reboot has set.
The saved offsets stay unchanged while any range is disputed; otherwise the next process would compare them with themselves.

One case is indistinguishable from a jump beside a dead rack, and is trusted wrongly: two machines in different racks pause with all their clocks
for the same duration, to within 0.75 s, and only the former machine's wall clock is then corrected. Requiring both other racks would close it,
at the price of an outage after each such jump. The same pause without any correction already defeats a lease on one machine.

Seeds 101 to 103 then passed unchanged, once each on virtual machines of 8 vCPUs: 2,045,476 requests, and at least five disputed starts, which peers
resolved in 0.2 to 2.3 s. The first directed test missed the mutation that ignores the boot clocks, because its witness's wall clock was right.

## The file in 0.5.0

A node maps one small file in `--proof-dir`, and locks it. The file holds the boot id, a random id of this opening of the
data directory, and the positions of the log and the metadata, which the node stores there after each sync and before
anything depends on that sync. It survives the process, but not the machine. The node renews it every second, and it lapses 30 s after
the last renewal, because the volume may have run on another machine since. Files of deleted directories are removed when a node starts.

The age is taken from the boot clock, which a hypervisor's pause can stop. So a proof that is older only by the wall clock is **disputed**.
The node then asks up to five machines in each other rack for their boot clocks, whose offsets from its own it has saved. Unchanged offsets
show that the wall clock jumped, and the proof counts. One rack suffices, unless its wall clock made the same jump.

| The next start finds | The directory is |
|---|---|
| The same opening, at or beyond both positions | Proved, or unproved if the proof has lapsed or while it is disputed |
| The same opening, before a position | Stale |
| Another opening, another boot, or no usable file | Unproved |

## The rules of 0.7.0

The restart proof shows that a data directory is the one that the node's last process wrote, and not an older copy. It is a small file in `--proof-dir`, which is in memory, so it survives the process but not the machine.
It holds the boot id, a random id for this opening of the directory, and the positions of the last syncs.

A proof lapses 30 s after its process has ended or last reached the disk, because the volume may have run on another machine since. A hypervisor's pause can hide that time from the machine's boot clock.
So if only the wall clock says that 30 s have passed, the node compares its boot clock with those of other racks. The proof counts only if they show that the wall clock jumped.
A pause can stop the wall clock too, so every other start with a proof makes the same comparison, and the proof lapses if that shows a pause of over 1 s.

ownership.md describes a start with and without a proof.
