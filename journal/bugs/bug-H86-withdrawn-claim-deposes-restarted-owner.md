# H86: a withdrawn claim deposed a restarted owner

**Found by** a model, as seed 3013425 of `simulate` at 61c22848, and then reproduced on real processes. 0.5.0 has it too. It lost no data, but its analysis found a stale read.

**A wrong guess.** From the trace alone, this page first blamed the end of a handoff. The entry in question was a *withdrawal*: a claimant that cannot finish its takeover gives its term to the old owner, in an entry that names the process that it saw voting.

## Three paths to the outage

One witness is down. The claimant withdraws in favour of process P of the owner, and P is killed and restarts with its proof as Q.

| When the withdrawal arrives | What 0.6.0 did |
|---|---|
| Q votes | Q gave up its role, because the entry named another process. The rack had no owner, and a takeover needs both witnesses. |
| Q does not vote yet | Q kept the role but marked the range unproved, and waited for both witnesses as after a takeover. `confirm-disk` did not help. |
| P has stored it, and dies before it is recorded | Q took the entry for that of a takeover, and waited for both witnesses. |

The fix that this page first proposed, to keep the copy and catch up, would have turned the first path into the second.

## The stale read

A withdrawal supersedes every entry of the owner's node. So it also cancels the entry with which a clone has deposed its original, and only the author tells the two apart. That is not enough if there are two withdrawals:

1. The claimant withdraws to the original, and the message is delayed.
2. A clone catches up from both witnesses, which made it proved, and votes under the fence.
3. The original gets the withdrawal, and acknowledges a write with witness C.
4. The claimant is restored from a snapshot, and withdraws the same claim to the clone, with witness B. The clone and B then return the old value.

Only one rack is damaged, so this is within the fault model. It failed `STALE_QUORUM` on 0.6.0 as a directed test; no random seed had reached it.

## Fix

1. **A range that catches up while it is fenced stays unproved.**
2. **Every process that still has the role keeps it.** It keeps its proof only if the author is itself, or a predecessor in an unbroken chain of restart proofs. Without a proof it stops voting and catches up again.
   `ProcessChain` stores the ids of the processes that had a fenced range, from feature level 5, and a start without a proof deletes them.
3. **One witness records a withdrawal.** The entry reserves the next sequence number, which tells it from the entry of a takeover in the format of 0.6.0.
4. The claimant withdraws to an unproved owner only while both witnesses vote. Otherwise rule 2 would stop a vote that a wiped rack needs for its rebuild, and each would wait for the other.

## Why it is safe

The claimant saw P voting and fenced under the entry that a witness held when it accepted the claim. So P had every store that its rack had acknowledged, and no reply of that rack has counted since.

- *Q has all that P had.* The proofs show that P has ended and that Q has its durable state. Had P acted under the withdrawal, Q would hold it already.
- *At most one line of processes keeps its proof.* Each proof admits one successor. A clone that reached that witness before the claim has deposed P, so the claimant would have named the clone, and P is not in its chain.
  A clone that reached it later saw the claim, and is unproved by rule 1, whichever process a withdrawal names.
- *An unproved process votes only after both witnesses hold its next entry.* That supersedes or voids the other line's entry in every quorum, and the catch-up from both brings that line's writes.
- *Rule 3 keeps the proof that a takeover never voted.* Takeovers still wait for both witnesses. A restored claimant that resumes its takeover has the epoch of the withdrawal with other contents, which one of those witnesses refuses or makes void.

While the check for a [paused machine](bug-K1-paused-former-machine.md) runs, a process that gets a withdrawal stops voting, and a pause also makes the fenced ranges unproved.

## Options

| Option | Verdict |
|---|---|
| Rule 1 alone, with no author | An original that a clone has deposed without its knowing is proved too. As a mutation it fails `STALE_QUORUM`. |
| Remember only the last process | A second restart would bring the outage back. |
| Mark the claim as withdrawn, and leave the entry alone | No author would be needed, but it is a new wire format, and a restored claimant's late entry would need a new rule. By argument only. |
| Give the withdrawal the sequence number 1 | It would supersede a restored claimant's entry instead of conflicting with it, and so hide that claimant's writes. By argument only. |
| Forbid a rebooted claimant to withdraw | It closes the stale read too, but refuses ranges after any reboot of a claimant beside a dead witness. |

**Cost.** If the owner's machine has rebooted since the claim and a witness then fails, the range is refused until that witness returns or the owner's disk is confirmed; 0.6.0 served it.
Until feature level 5, and after over 64 restarts, a successor keeps its role but needs both witnesses or `confirm-disk`.

**Tests.** Eight of the first eleven cases of `ClaimWithdrawalScenarioTest` failed before the fix, and each of seven mutations fails one. With only this fix applied to 0.6.0, seed 3013425 makes the same withdrawal and passes.
On four real processes, the first two paths each left 0 of 1,000 keys refused, in one run each.
