# Contradictions between the pages of 0.5.0

A model that had written none of the code listed every promise of 0.5.0, and found 18 pairs of sentences that could not both be true.
The rule was to keep the stronger sentence and fix the system, and to change a page only where no safe fix exists.

## The system changed

| | Stronger sentence | Result |
|---|---|---|
| C2 | Without a quorum, a pipeline fails within one timeout. | [Kept](bugs/bug-H2-H3-waits-and-deadlines.md), with bounded memory. |
| C10 | An import always replaces, and overwrites no later write. | [Kept](bugs/bug-L11-backdated-job-writes.md): a job's write is no longer backdated. |
| C13 | A slow reader or a deep pipeline delays only itself. | [Kept](bugs/bug-H14-H29-refusals-of-large-commands.md) for one slow reader. Several that together exceed the buffers still delay large commands: that is an open bug (H61), whose known fix was not built. The purge throttle still delays other writes (K29). |
| C15 | A wrong sender hides reports for at most 5 minutes. | Kept. A record that is further ahead [refuses reports](bugs/bug-K11-future-timestamp.md) instead of hiding them. |

## The page changed

| | Stronger sentence | Why the system cannot keep it |
|---|---|---|
| C1 | The cluster serves with one rack down. | A write needs a majority that includes the pending replica, as the brief demands. Both nodes of a handoff are in one rack, and two of four is no majority (K35). |
| C3 | Two damaged racks are refused, and no acknowledged write is lost. | Two snapshots and a lagging third replica are a state that the cluster really had, so [nothing can tell](bugs/bug-K9-two-racks-rolled-back.md). |
| C4 | Every pending replica counts. | One that has left, was removed or has given up never becomes an owner. Counting it would refuse writes for good, and protects nothing. `ownership.md` now links the exception. |
| C5 | Only P5 depends on timing. | A restart proof must lapse, or a snapshot on a former machine could [vote with stale data](restart-proof.md). The alternative, both witnesses at every start, is `--require-both-witnesses`. |
| C6 | Verdicts never move data. | They start no move. But a handoff whose source is silent must end somehow, and `--replace` or a blank namesake is an operator's order to give up a dead node's copy. |
| C8 | Any two replicas serve a key. | After a reboot, a disk cannot be told from its snapshot. The refusal protects data (K21). |
| C9 | No request fails in `churn` and `slow-link`. | True of the healthy nodes only. Requests that are queued for a suddenly slow link cannot be moved without reordering writes (K19). The README now names the failed run of `churn`. |
| C12 | Pipelined writes of one key keep their order. | They do on one connection. A library that sends a new command ahead of redirected ones [reorders them itself](bugs/bug-K2-K3-K10-client-reordering.md). |
| C14 | One rack's wrong clocks change no answer. | With a second rack down, two clocks that disagree cannot outvote each other, so the node [refuses](bugs/bug-K34-bounded-time-after-power-loss.md). No answer is wrong. |

## Only the wording was wrong

| | Now |
|---|---|
| C7 | The README says that a node has up to 80 tokens by default, and how 256 were tested (K42). The default layout stays. |
| C11 | `backup.md` names the two commands that must reach every node. |
| C16 | `clients.md` names the clients that need a refresh timer. The changelog's sentence is about clients that only write. |
| C17 | `security.md` says that the HTTP port shows all of `status` without a password. The port stays open. |
| C18 | The unit's comment lists every cause of exit code 2. Each needs an operator, so none is restarted. |
