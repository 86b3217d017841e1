# The receiver of an excluded owner blocked writes, and the tools called that safe

**Found by** a model tester on healing.

**How it showed.** a1 died while it handed ranges to the joiner a2. Healing excluded a1, and a2 began to rebuild. `check-stop a2` said "Safe", but a fifth of the writes ended `UNCERTAIN` from a2's stop until the end of the rebuild, two minutes later.
b1 and c1 were healthy, and `status` exited with 0.

**Cause.** There were two.

- The witnesses keep the entry "owner a1, pending a2" until the takeover ends. The majority omitted a1 only if it had departed, and OUT is no departure, so b1 and c1 were two of four.
- `status` and `check-stop` never saw a descriptor. They inferred the participants from the token map and from the 20 most urgent moves of each node. A like error of that model was fixed in 0.5.0.

**Fix.** A fenced rack counts once in the majority. The descriptor decides that, and not the member's state: a grant under a fenced entry is fenced too, and a claim is withdrawn only for an entry without a pending node.
Safety rests on the store quorum, which is unchanged.

From feature level 6, a status poll fetches the served states of every range that is at risk and has a pending node or a claim. `ReportedStates` turns them into replies, and asks `QuorumRule` whether a write succeeds, with and without the nodes to stop.
The replies are not simultaneous, so a missing quorum must be seen twice, 250 ms apart. `status` therefore also reports a handoff whose nodes are both down. `recover` and `--replace` still look only at ranges without two owners.

**Rejected.**

- Counting an OUT owner as departed. It may return and finish its handoff, so it is still a replica.
- Fetching the states of all ranges. With one rack of 1,000 nodes down, that is about 100 MB per poll. Without a move, the rule is simply two of three owners.
- Deleting the inferred receivers. A stop must also be safe if a handoff begins a moment later, which no descriptor shows yet.

**Other places that test for a departure.** `EntryRecorder` must wait for a dead OUT witness, which can return with the claim alone, and so allow a withdrawal. The feature level must wait for it, since it can return with its old release, and a recovery must, since it has a copy.
The two tests in `TakeoverTrigger` cost a delay of 5 s, or concern a fenced rack, which no longer blocks writes.

**Cost.** While a range is at risk, a poll takes one or two more round trips. In a fenced rack, an acknowledged write may be on two nodes where it was on three; the checker of durability now counts that rack once too.

**Tests.** `AvailabilityVerdictTest` compares the verdicts with the writes that follow, key by key, in two directed cases and after random faults. 300 seeds agreed; the suite runs 30.
