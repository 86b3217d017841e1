# Wrong answers that no server can prevent

The README of 0.6.0 listed seven cases as open that are limits instead. Each argument below gives two histories that the nodes cannot tell apart, in one of which the answer is required.
A model checked each against the code, and looked for a part of the case that the nodes *can* tell apart. That found three stale reads, all after [the pause of one machine](#a-volume-runs-elsewhere-while-two-machines-are-paused), and they are fixed.

[guarantees.md](../docs/guarantees.md#assumptions) and [clients.md](../docs/clients.md#limits-of-client-libraries) state the limits.

## A library resends a write

| Must apply | Must not apply |
|---|---|
| The caller sets a key to 1, another sets it to 2, and the first sets it to 1 again on a new connection. | The reply to the first `SET` is lost, and the library resends it on a new connection. |

The nodes get the same bytes. The same holds for `DEL`, `INCRBY` and `APPEND`, and a condition does not help, since a resent `SET NX` equals a second attempt to take the lock.
A first copy that runs late equals the command of a client with a longer timeout, until the close of its connection arrives. Only an identity in the command separates them, and an unmodified call has none. `SETNEWER` has one in its event time.

**Checked:** that a visible close is used. [It is](bugs/bug-L16-abandoned-write-runs-late.md), also [after a pause](bugs/bug-L35-pause-that-stops-the-clocks.md).

## A cluster client has several writes in flight during a change of its map

The client sends `SET k 1` to the former node, changes its map, and sends `SET k 2` to the new one. That node gets exactly what it gets if the first write does not exist, so it must serve it.
The former node gets the first write at any later time, as from a caller who meant that order. It can run it or redirect it, and either can make it the last. Refusing every write for a slot that has moved keeps the order, and fails calls in each join and restart.

Neither write was awaited, so both orders are linearizable. **Checked:** sending no redirects does not help, since a periodic reload changes the map too. [Two attempts](bugs/bug-K2-K3-K10-client-reordering.md) to narrow the window gained nothing beyond chance.

## A write while the clocks of two racks are ahead

The write's floor, up to which reports are ignored, is then too late by some duration D. After the correction the floor lies ahead of cluster time.

| The floor must fall | The floor must stay |
|---|---|
| The clocks were D ahead at the write, and are right now. | The clocks were right at the write, and are D behind now. |

All clock readings are equal. Lowering the floor in the second history lets an old report undo a `DEL`, which [an earlier attempt did](bugs/bug-L71-L72-writes-under-clocks-that-are-behind.md). So reports get `ERR` until an operator, who knows which history it is, sends `RESETEVENTTIME`.
Once cluster time has reached the floor, the record is that of a correct write at that time, and a report with an earlier event time is ignored.

**Checked:** whether the error could outlast the floor. A node could mark each key whose floor it sees ahead. But it may see none, as when the cluster is stopped meanwhile, and the mark would also refuse the ordinary late reports of the second history for good. It would turn some ignored reports into errors, and apply none.

## A write while the clocks of two racks are behind

| The report must apply | The report must be ignored |
|---|---|
| A `SET` at 10:00, and a report of 10:05. The machines then pause for ten minutes, and their clocks are corrected. | The clocks are ten minutes behind. A `SET` at 10:10 follows the report of 10:05, which is delayed. |

The nodes see the same clocks and commands. No write lowers a floor, so this admits only reports that are later than everything that the key had seen.

**Checked:** a floor at the highest cluster time ever seen. It would cover a step back, but not clocks that were slow from the start. And after one step ahead and its correction it would refuse the reports of *every* key that is then set or deleted.

## Two racks are restored from snapshots together

A range must take writes while one rack is down, so such a write is on two disks. After both are restored and their machines have rebooted, every disk and message equals that of a power loss at the time of the snapshots.
That must be served without an operator. Nothing holds the write, so no rule could return it either ([K9](bugs/bug-K9-two-racks-rolled-back.md)).

**Checked:** whether the loss is at least reported when a trace survives. A restart proof, or a running peer that has seen a later log position, makes the node stale, and the range then waits for `recover`.
A peer that is down at the start is [asked before the first vote](bugs/bug-late-peer-hides-a-rollback-of-two-racks.md). That cannot cover a snapshot from after the peer's failure.

## One rack is down, and all clocks of the others pause

The two racks have the clocks, disks and messages of a run without the pause, which must be served. A correction of one rack's wall clocks equals a jump of those clocks, which must change no answer ([K4](bugs/bug-K4-two-racks-paused.md)).
Keys then expire late, and a write gets too early a floor, as under clocks that are behind. Conditional writes rest on no clock, and stay linearizable.

**Checked:** the other sources of time. Senders' event times may be wrong by any amount, and the remembered time and the boot clock stop too. A pause of only one of the two racks is [noticed](cluster-time.md#other-clock-faults).

## A volume runs elsewhere while two machines are paused

| Must be served | Is stale |
|---|---|
| All three nodes crash. A and B restart a second later. | The machines of A and B pause. A's volume is confirmed on another machine, and takes a write with C. Both die, the paused machines resume, and A gets a snapshot from before the move. |

A and B have the same disks, proofs and clocks, and the write is only on nodes that never answer. `--require-both-witnesses` refuses both; [K1](bugs/bug-K1-paused-former-machine.md) has the cost.

**Checked:** whether the code needs both pauses. **It did not.** With only A's machine paused, B's clocks show the pause, and 0.6.0 still served the old value in two cases:

| Case | Cause | Fix |
|---|---|---|
| The round trip to B takes over 250 ms. | Such samples were dropped, and without a sample the check found no pause. | Every reply within 1 s counts. Its error of 0.5 s is below the tolerance of 1 s, and both stay within the 2 s by which a confirmation outlasts a proof. |
| None of the peers whose offsets A has saved answers, but another does. | The same | That peer's wall clock is compared with the saved ones of its rack, or else with the local one. |

Both failed `STALE_QUORUM` in `DisputedProofScenarioTest` before the fix. A node whose wall clock is behind, and which has no usable offsets, now needs both witnesses.

### A running process is paused

If the pause stops A's *process* with its machine, no start compares any clocks. Its [lease on the disk](bugs/bug-W13-detached-volume.md) was measured by the stopped clocks, so it answered reads from memory for up to 30 s after it resumed.
If B had been cut off while the volume ran elsewhere, A and B returned old values. Reading the code found this. The simulator had no lease; with one, `DetachedVolumeScenarioTest` failed `P2_FRESH_READ`.

**Fix.** From feature level 5, each batch of queries and each scan carries its coordinator's time, as their replies already did. `LeaseGuard` ends the lease before it handles either, if that time is newly ahead by over 0.5 s, or if the local time has stepped by as much.
Reads then wait for the next probe of the volume. A coordinator repeats the queries that were running at that moment.

**Why that suffices.** A stale quorum needs a replica B whose clocks ran. If B or another such node coordinates, its query ends A's lease before A reads. If A coordinates, or a node that was paused with it, B's reply makes it repeat the query:
A has then ended its own lease, and the other node waits for the right time, which its next query carries. Each of three mutations fails with a stale read.

| Rejected, by argument | Reason |
|---|---|
| Only end the lease when cluster time steps | It leaves the seconds until A's next round of clock readings. |
| The coordinator ignores a reply whose time is behind its own | While the time is only bounded, it either accepts A again or refuses a rack whose clock is merely wrong. |
| Each frame carries its sender's monotonic clock | Each new peer would cost a probe, and a coordinator that was paused with A would never show the pause. |

**Cost.** Six bytes and three readings of the time per batch of queries, which was not measured. A false alarm delays reads by one synced write.
The first version failed a read if a second data loop ended the lease just after its renewal. `bench audit --scenario clock-jumps` logged that six times; a read now waits for the next probe too.

**What remains.** Below level 5, a peer's query has no time, so A answers it until its own time is corrected, which takes a few seconds.
Two further gaps of 0.7.0 have been [closed](bugs/bug-stale-read-after-a-shared-pause.md).

## Two sets of nodes are each initialized

Two sets of blank nodes have the same name and seeds of their own, and `--expect` counts one set. Each sees exactly what a complete new cluster sees, for which `init` must succeed. Nodes with the same seeds found at most one cluster, since `init` needs most of them.

**Checked:** the other cases of [K12](bugs/bug-K12-blank-node-trusts-one-seed.md). Their argument assumed that the name is optional, so they are now fixed by requiring it. Two clusters with *one* name and one secret remain alike to a blank node.
