# Ownership: descriptors against timed waits and against a consensus log

All figures here are from the simulator (virtual time, seed 1, 1 ms disk syncs). Byte counts are message payloads.

## Problem

Gossip gives each node its own view of the ring. While views differ, a write can go to one set of replicas and a read
to another. Five joins and two leaves must overlap, under partitions and pauses, without losing a write.

## Options

Only the third was built. The first two were rejected by argument, so they have no measurements.

| Option | How it orders a move with the writes | Why or why not |
|---|---|---|
| Timed wait | Announce the move, sleep until everyone should have heard, then stream. | A coordinator that misses gossip for longer than the sleep still gets acknowledgements from the old replicas. No sleep is long enough, and every move pays it. `coordinatorWithoutGossipDoesNotWriteToFormerOwners` is that schedule. |
| Consensus log of topology changes | A leader commits each step, and replicas reject requests from older steps. | Safe, and easier to reason about. But its voters are masters, which the requirements exclude, and losing their majority stops every move, also those that repair the damage. |
| Descriptors on the replicas | The three owners of a range record each change with one another, and every reply carries the result. | Chosen. Any two quorums share a rack, so a stale reply is contradicted by its partner. A move involves four nodes at any cluster size. |

The price: many interacting rules, a descriptor with each reply, exactly three racks, and no automatic exit when two racks
are damaged at once.

At 1,000 nodes with 256 tokens each (794 intervals on the node examined), with no data, one run each at commit 0c9ea61.
Times are to a settled cluster, polled every 0.2 s, and include the 2 s handoff delay.

| Operation | Virtual time | Range messages | Bytes |
|---|---|---|---|
| Restart | 1.2 s | 3,366 | 1.0 MB |
| Join | 4.0 s | 12,158 | 3.8 MB |
| Leave | 4.4 s | 16,982 | 3.7 MB |
| Removal | 1.2 s | 12,086 | 1.6 MB |
| Idle | | 0 | 12 B/s per node, as at 12 nodes |

On 12 nodes (`OwnershipCostTest`), five joins with two leaves stream 1.01 to 1.04 times the bytes that change owner, and a
removal 1.00 times.

## Level-triggered procedures

The protocol is usually described as messages and their handlers. Written that way, each message would need its own
retry, its own restart path and a rule for a range that splits in mid-flight. Instead each procedure is a function of a
range's state that says which replies it lacks, and one client repeats those requests. Splitting a range copies its
state. The handoff's offer, completion, grant, confirmation and poll collapsed into one request, `Share`, with which each
side shows the other its durable state.

| Change | Gain by itself |
|---|---|
| Commit only the changed ranges (7b7482c). The first version rebuilt two snapshots of all intervals in each commit. I guessed 0.2 ms each and did not think it mattered; it was 39% of the CPU samples of the scenario suite. | `OwnershipCostTest`: 47 s to 16 s, one run each. The slower polls below were in the same commit. |
| Repeat an answered poll once a second, not with backoff from 50 ms | Range messages of five joins and two leaves: 32.7 MB to 26.7 MB |
| No search of the rack while the named owner is between steps 3 and 4 | 26.7 MB to 24.7 MB; other components changed between these runs too |
| A hand-written `Entry.equals`, because a profile blamed 25% of the simulator's time on generated `equals` methods | None: 200 seeds took 58, 62 and 67 CPU seconds before, and 57, 62 and 65 after. Discarded. |

## Intervals must coalesce again

Neighbouring ranges with different histories have different epochs, so the token of every departed node stays a boundary
for ever. Five years of weekly deaths and monthly growth (9 to 69 nodes, 4 tokens each, `CompactionScenarioTest`):

| | Intervals on all nodes | The token map needs at most |
|---|---|---|
| No compaction | 5,388 | 831 |
| Align epochs, and forget ranges that moved away | 822 | 831 |

Three simpler ways to align epochs failed on paper:

1. **Write the neighbour's term.** An owner that was replaced during a partition would supersede its replacement, without
   the writes made since.
2. **Jump only the sequence.** The restart entry after a disk rollback must supersede the one unrecorded entry that the
   rollback lost. It does so only because both take the same next epoch. After a jump, a late reply under the lost entry
   would still look consistent.
3. **Take over one's own range.** Safe, but the claim fences a healthy rack until both witnesses answer. If one witness
   dies in that window, a single failure makes the range unavailable.

The reserved epoch keeps the next epoch a function of the recorded entry, which answers 2. Witnesses that hold the
reservation refuse lower claims, which answers 1. Nothing is fenced, which answers 3. A void entry keeps the higher
reservation of its two sources, since the reserved epoch may be in use already.

## Requiring both witnesses

This was the decision up to 0.3.0; [restart-proof.md](restart-proof.md) reverses it.

By default a restarted node with an intact directory votes after hearing from one witness, because two live replicas of
three must serve. An undetectable block-level rollback then can lose a write. `--require-both-witnesses` refuses requests
instead (`requireBothWitnessesRefusesRequestsInsteadOfLosingAWrite`). It is off by default: a restart while one replica is
down is routine, and the loss needs a snapshot restore that no peer can see together with a silent witness.

Waiting for both witnesses is not the whole switch. A rolled-back claimant would answer for a claim whose takeover had
already finished, so with the switch every start also disowns the node's claims. This came from rereading the rules; no
run showed it.

## Recovery

`recover` is a takeover whose sources are all live nodes with a copy. It waits a few seconds first, so that an unnecessary
command does not preempt a lossless procedure. `RandomDisasterTest` wipes, restores or crashes any subset of six founders
in the middle of moves; in 600 seeds (`-Dtessaline.disaster.seeds=600`) one `recover` always gave a settled cluster that passed every
check on new keys.

## Do the scenarios detect a broken rule?

Each rule was broken in a scratch copy, one at a time.

| Broken rule | Scenario that fails |
|---|---|
| A claim removes the role | `claimsInTwoRacksLeaveBothOwnersAsWitnesses` |
| A takeover accepts a witness that does not vote | `rolledBackWitnessThatDoesNotVoteIsNoSource` |
| Any conflict deposes the owner | `conflictForAnEarlierEntryDoesNotDeposeTheOwner` |
| `pending` names a node, not a process | `wipedPendingNodeDoesNotResumeTheHandoffOfItsEarlierProcess` |
| Equal epochs do not supersede | `restartEntrySupersedesTheUnrecordedEntryThatARollbackLost` |
| Any one witness records | `oneFencedWitnessDoesNotRecordAnEntry` |
| Chunks are not validated | `witnessThatLostItsCopyAfterRecordingIsNoSource` |
| The target ignores an ex-owner's higher entry | `nextTargetDoesNotFenceAReceiverThatTheWitnessesDoNotKnowYet`. Its first version passed, because the target learned the entry from the receiver; that link is now cut. |
| LEFT while pending | `leaverStaysWhileItIsPending` |
| LEFT as soon as no range is owned | `ownerKeepsItsCopyUntilTheReceiverIsRecorded` and three others |
| A pending node never gives up | `receiverGivesUpButKeepsItsCopyWhenTheOwnerIsWipedAfterStepThree`, `CrashAtEveryStepTest` |
| A node becomes pending twice for one entry | The same scenario does not finish in 200 s; no assertion was reached. |
| The receiver confirms before it is recorded | `ownerKeepsItsCopyUntilTheReceiverIsRecorded` |
| One witness records a higher reserved term | `reservationOfAHigherTermNeedsBothWitnessesAndCostsNoAvailability` |
| Claims ignore reservations | `takeoverChoosesATermAboveARecordedReservation` |
| An unknown owner is waited for without limit | `ownerThatDiedBeforeAnyoneKnewItAsAMemberIsReplaced` |

## The constants of 0.5.0

An owner runs 16 handoffs at a time, and each rack starts at another third of the ring, so that a range seldom moves in two racks at once. Reads of a moving range ask the two racks without a
pending node, and need no write-back. A coordinator tries a rack's next node at once after a refusal, and after at least 150 ms of silence. One without a role remembers the owners that a quorum has
confirmed, because the token map names a target before its range moves. An idle node compares a hash of its descriptors with one other owner every 2 s.
