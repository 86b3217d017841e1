# Deterministic simulation

## Problem

The ownership protocol had been checked only as a model of one range and one key. Interval maps, chunked transfers,
deletes, gossip and several loops per node were untested, and real processes reach too few interleavings per hour.

## Decisions

**Check states, not only histories.** A stale quorum may exist for milliseconds, and repair then hides it. So after every
publication, store and erasure the simulator evaluates a read at every possible quorum (`STALE_QUORUM`). `LOST_STORE`
goes further and needs no client: at each state change it puts a marker record on the node's disk, which stands for a
store that arrived at that instant, and the real streaming and repair code carries the markers. With only 250 seeds it
caught the four mutations of takeover and restart that were caught at all, at seeds 2 and 14.

**Restate the quorum rule in the checkers.** Calling the product's `QuorumRule` would be shorter, but a mistake in it
would then agree with itself.

**Let the seed choose parameters and a subset of fault kinds.** Extreme parameters found real bugs: a 5,000 B/s streaming
rate exposed a congestion collapse, and a purge delay near zero exposed the one wrong answer.

**Mutate by text replacement in a temporary copy.** Unified diffs were not tried, since their context lines were
changing by the minute. Switches in production code were ruled out.

## Bugs found

Seeds are those of the commit at the time. The `bugs-*.md` entries have the fixes.

| Check | Frequency | Cause |
|---|---|---|
| `P2_FRESH_READ` | 1 in 3,000, after about 12,000 seeds without | A query paired an old value, from a replica that had missed a delete, with "no record" from one that had purged the tombstone in the meantime |
| `REPLICA_CONVERGENCE` | 4 in 500 | A comparison never ended if a range moved during it, which stopped all later ones |
| `MOVES_FINISHED` | 6 in 500 | A throttled source spent its whole rate on requests that had timed out |
| `MOVES_FINISHED` | 1 in 3,000 | A joiner took over a range and died before any survivor knew it as a member, so nobody could remove it |
| `MEMBERSHIP_SETTLED` | 1 in 5,000 | Peers held LEFT only in memory when all nodes crashed, and the leaver then exited without repeating it |
| `P3_REPLY_OUTCOME` | 19 in 3,000 | Queued requests and `SCAN` overran their deadline |
| `MOVES_FINISHED` | 23 in 144,000 | `recover` merged all copies at once, and copies with different purge floors undid each other |
| `MOVES_FINISHED` | 1 in 144,000 | A replaced owner whose co-owners had all moved on never learned it, and its rack stayed without an owner |
| `MOVES_FINISHED` | 1 in 144,000 | A reused generation that won the tie was never raised, so a clean restart was judged stale |
| `P3_REPLY_OUTCOME` | 8 in 144,000 | A store round that began after a pause missed its deadline |
| `AVAILABILITY` | 1 in 144,000 | A joiner took up to a second to begin gossiping |
| Fuzzer | within 15 runs | A reply of the wrong kind was cast unchecked; a huge term or sequence overflowed later |

## What made the schedules stronger

The first schedules caught 16 of 26 mutations within 250 seeds. Of the ten survivors:

| Change | Then caught (first seed) |
|---|---|
| Slow lanes, joins in all racks at once, request bursts aimed at moving ranges, clock skew for whole runs, and waiting for a removal before the next fault. These were added together, and the limit was raised to 1,500 seeds. | `no-consistency` (36), `no-fencing` (6), `repair-below-floor` (6), `expiry-without-tombstone` (96), `store-without-pending` (460). The same change found the wrong answer above. |
| Checking on the disks, at each reply, that two racks and their pending nodes hold the version | `fast-read-with-pending` (3) |
| A profile that damages several racks at once and checks safety only | `no-snapshot-validation` (18) |

The first schedules were weak because a handoff of a few keys took about 30 ms and seldom met a request, and because a
dense schedule ended before a node was DOWN and could be removed. One mutation was replaced: letting a restarted process
accept its predecessor's handoff survived 1,500 seeds, and the sender has a second check of the process; `no-process-ids`
removes both.

Six mutations still survived at least 1,300 seeds. Directed tests already caught four: `pending-any-entry`,
`snapshot-before-record`, `reply-from-before-purge` (the wrong answer above, so the schedules reach it only rarely) and
`departure-without-rank`. No test caught `skip-claimants`, so it got a scenario. Not gossiping to DOWN peers was caught at
first, but later passed 3,000 seeds and every quick test; nodes had begun to contact their seeds too, which is the likely
reason. That mutation was dropped from the list.

## Wrong guesses and faults of the harness

- With `requireBothWitnesses` on every node, many runs deadlocked: a restart waits for a wiped rack, whose takeover waits
  for the restart. That is the price of the setting, so schedules now set it only on a node that was rolled back.
- Markers of different tokens had the same key bytes and version, so repair's fingerprints took them for one write.
  Real keys cannot do that; the token is now part of the marker's key.
- `LOST_STORE` fired after every `recover`, because it still counted markers from before the accepted loss.
- A fixed three minutes to settle failed a run that was progressing at 5,000 B/s. The limit now adds the time that the
  throttle needs, which is zero at normal rates. The model that wrote the streaming code checked that change.
  One seed in 144,000 still missed the limit: its source was busy at 5,000 B/s with other nodes' background comparisons.
  Two seeds missed it in the next full run. The limit stayed; sources now serve transfers first (8dd4c35), and two further
  runs of all 144,000 seeds had no failure.
- The first overrun deadlines were put down to queued requests alone. That flaw was real, but the same seed still failed
  after its fix; it was a `SCAN`.

## Not modelled

A task is never preempted, so races inside a task between loops are not explored. Links have no bandwidth limit, the
storage engine is replaced by its interface, and a node keeps its address for life.

## The failed seeds before the release of 0.7.0

In 20,000 seeds on 7bbf5808 and about 10,000 on 6f3f5c0b, none lost a write or gave a wrong answer. Two were moves that never finished, and are fixed in the product:

- **9012746 and 9013557.** A clone of the owner apparently answered the request with which a handoff's receiver prepares its copy, so that copy predated the owner's purges. It took stores and could not be erased, so every snapshot was rejected.
  The receiver now gives up after five rejections, as it does on a full disk, and the next handoff prepares the copy anew. `OutdatedPreparationTest` lowers the purged round in that reply.
- **108.** Two claimants cloned one source, which holds one snapshot. Each poll replaced the other's finished snapshot before its first use. A snapshot now stays until it is deleted, or unused for a request timeout.

These pass after corrections of the harness:

- **9000971, 9001250 and 9104459.** A write with a request id may end `UNCERTAIN` after a blind write, and the checker told that from a timeout by its coming within half the request timeout. But a request may wait for exactly that long
  behind a silent home, and the first two failed under 1 ms later. After such a wait the limit is now 5/8; we first chose 9/16, which the third exceeded. No query times out before 0.635.
- **9004541.** A forwarded write that fails counts against its silent home. For the keys with a report lifecycle, the checker looked that home up under another key.
- **9003756.** A dead claimant blocked another rack's takeover, which [needs `remove`](healing.md#what-still-needs-a-person). The simulated operator knew only dead owners. `status` advised `recover --accept-data-loss` there, and now names `remove` first.

These still fail. Each is a known issue, with a test that is expected to fail:

- **9013590 and 9110286.** With a concurrency limit of 1, a spare's rebuild waited for a second dead node of its rack, whose healing waited for that rebuild. `remove` is the remedy that `status` names. The default limit needs two such rebuilds.
  Gossip does not show what a rebuild waits for. The limit could end after twelve delays, but a large rebuild can legitimately take that long.
- **9008577, 9109838 and 9110223.** In the first, a `DEL` lost a race during moves, and yielded to other coordinators for 40 ms, longer than the lead of any ballot. A `SET` was then blind and erased the history. The other two also end with an erased history.
  We let such a loser prepare, with a lead, as soon as the last lead is ending. Of 5,262 mixed requests on four keys, 0 instead of 1 failed with 5 ms disks, but 167 instead of 126 with 20 ms, so it was dropped.

A last 16,000 seeds on 77f27a38 had five failures:

- **9211686** was a [wrong answer](bugs/bug-late-purge-restores-a-revision.md), which is fixed.
- **9202602.** A node died while it still ran 0.6.0, so the upgrade never ended and healing could not start. The manual prescribes `remove` there, which the simulated operator does not run.
- **9208542 and 9214408** are a `DEL` that ended `UNCERTAIN` within 0.1 s during moves, like the three above. They were not traced.
- **9214608** is a `PEXPIREAT` that got `NOQUORUM` after 1.05 s while another rack was faulty. It was not traced, and has no directed test.

## Five seeds that the harness failed

Of 20,000 seeds with conditional writes, none gave a wrong answer, but nine failed. One was a defect of the checker. In five, a read failed with the `UNCERTAIN` write of its batch, which the
check now allows. The other three, and two that the mutation runs met, were errors of the harness. All five pass on unchanged product code with these corrections:

- **A `leave` that was not durable yet** let the cluster count as settled, and the final reads then went to the node as it exited. The schedule now awaits its commands.
- **The time allowed for streaming at 5,000 B/s** counted records, but a catch-up also pays for each header in its peers' logs. We first allowed 200 bytes per header. A later seed needed 870 s, because a header
  with a history takes up to five times that. The limit now uses the sizes that the throttle charges, for the logs of all nodes, which is generous.
