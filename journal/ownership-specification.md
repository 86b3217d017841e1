# The ownership protocol in full

These are the rules that `dev.tessaline.core.ownership` and `dev.tessaline.core.healing` implement. Keep them in step with that code.
[The manual](../docs/ownership.md) introduces the protocol, and [ownership.md](ownership.md) has the alternatives that lost.

## State

Each of the three racks holds one replica of every token. The rules below apply to each token separately. A **range**
is a run of tokens with equal state. It changes its owner by a **handoff**, as above, or by a **takeover**, in which a node rebuilds it from the other racks.

```
descriptor = three entries, one per rack, and a set of claims
entry      = epoch, owner, pending process (optional), author process, reserved epoch (optional)
epoch      = term, sequence          a takeover raises the term, an owner raises the sequence
claim      = term, rack, node        a takeover that has not finished
```

| Term | Meaning |
|---|---|
| claimant | A node that has begun a takeover, and announced it by a claim. |
| target | The node that should own the range: the first JOINING or NORMAL node of the rack, clockwise from the token. In a rack with none, the first LEAVING node. |
| witness | The owner of the same range in one of the other two racks. |
| supersede | An entry supersedes one with a lower epoch, and one with the same epoch but other contents. |
| void entry | The merge of two different entries with one epoch. It names no owner. Only a disk rollback produces it. |
| fence | A claim fences the entries of its rack that have a lower term. It is dropped when the rack's entry reaches its term. |

Descriptors merge by taking the highest entry per rack and the union of the claims. A node loses its role when a merge
changes the entry of its own rack. A claim alone never takes a role away.

With the descriptor a node persists its stage:

| Stage | Role | Answers | Meaning |
|---|---|---|---|
| `NONE` | NONE | redirects | No part in the range. It may still hold an old copy. |
| `RECEIVING` | PENDING | stores | A handoff to this process has begun. |
| `RECEIVED` | PENDING | stores | The old owner's snapshot is on disk. |
| `UNRECORDED` | OWNER | queries and stores, if voting | The witnesses may not have its entry yet. |
| `RECORDED` | OWNER | queries and stores, if voting | It may write its next entry. |
| `GRANTING` | NONE | redirects | It gave the range away and awaits the confirmation. |

**Voting** is a flag in memory, so every restart clears it. A restarted PENDING node answers no stores.

### Recording

An owner sends each new entry to its witnesses, and a claimant does the same with its claim. A witness persists an
entry unless it holds a superseding one. It persists a claim whose term is above the rack's entry and that entry's reserved epoch.
A claimant in a witness's rack is asked too, since it is about to become the witness.

- **Fully recorded**: both witnesses and all those claimants have accepted, and no reply supersedes either witness.
- **Recorded**: fully recorded, or accepted by one witness that votes and is neither superseded nor fenced.

An owner writes a new entry only when its present one is recorded. It therefore has at most one entry that no other
node knows, which is what makes a disk rollback detectable.

## Quorums

Every replica reply carries the descriptor under which the replica served the request.

1. Two replies are **consistent** if neither descriptor supersedes or fences the entry of either replica.
2. A **query** needs consistent replies from the voting owners of two racks.
3. A **store** needs the same, and where one of those two owners names a pending process, that process must store the
   value under the identical entry. A client's write also needs a majority of all owners and pending nodes, without those that
   can no longer get the range. The pending node of a fenced entry is one of those, whatever the state of its member.

A write queries the highest version and stores a higher one. Replicas may [omit a record](uncached-requests.md) that is older than the write's time. A read queries, and stores the highest version before
returning it unless both owners have it and neither has a pending node. To find a rack's owner, the coordinator follows the nodes that replies
name, and otherwise tries the rack's next nodes clockwise.

## Handoff: joins and leaves

Owner A hands a range to target J in the same rack.

| Step | A | J |
|---|---|---|
| 1 | Writes an entry with J's process as pending, and records it. | Discards any old copy, adopts A's purged round, and becomes `RECEIVING`, at most once per entry. |
| 2 | Serves chunks. Each must show A voting under that entry. | Pulls a snapshot once the entry is recorded, and becomes `RECEIVED`. |
| 3 | Writes an entry with J as owner, and becomes `GRANTING`. | |
| 4 | | Merges A's descriptor, becomes the owner, votes at once, and records the entry. If J has restarted since step 1, it catches up before it votes. |
| 5 | Deletes its copy once J votes and is recorded. | |

Between steps 3 and 4 the rack has no voting owner for one message and one disk sync; the other two racks serve.

To keep moves cheap, J receives four ranges at a time. A waits until its target has been stable for 2 s, and under load up to 30 s for a
handoff of the same range in another rack.

Before step 3, A aborts by writing an entry without a pending process. It does so if J has restarted, is no longer the
target (a cancelled join or leave), reports that it cannot store, or has been silent or unwilling for 5 s. J
gives up if A departs or answers with neither the role nor the grant, or if five snapshots of one handoff have been rejected.

J **cannot store** while its disk refuses writes, or after its stores have hung for 5 s. It then gives up at once, and no owner
starts another handoff to it. To receive again, it needs a tenth more free space than the failed
handoffs had, or twice what they received.

## Takeover: removed nodes and lost disks

Target N rebuilds its rack's replica if the highest entry that it can find is void or fenced, or if that entry's owner:

- has left, was removed, or answers without a role;
- has not voted, and has reported a full disk for 15 s;
- has been unknown to gossip for 30 s;
- is OUT or SPARE, and has been DOWN and silent for 2 s, while no other rack is fenced;
- has been silent for 15 s during a handoff to an earlier process of N, which may be a running clone, or to a node that has lost its disk since. Silence is no reason otherwise.

A node whose earlier process was pending makes that takeover even if it is no longer the target, and again after a restart. If it has lost its disk and is LEAVING, it learns of the handoff from the witnesses.

The steps are:

1. N makes a claim above every term it knows, and records it fully with voting witnesses. From here on the old owner's
   replies are inconsistent with theirs, even if it is alive.
2. N discards any old copy, then merges a snapshot from each witness. The second transfers only the differences. Every
   chunk must show the witness still voting, under the same entry and holding the claim; otherwise N records again.
3. N writes an entry with the claim's term, and votes once that is fully recorded, also after a restart. It does not wait for a node that
   has departed or lost its role.

A claimant finishes even if it stops being the target. If it restarts, its claim stays open until the target's next
takeover closes it, or until it is withdrawn.

If the old owner votes again while the takeover cannot proceed, the claimant **withdraws** the lowest claim of its rack. A takeover cannot proceed once it has lacked
a witness, or could not store, for 2 s. One voting witness must still accept the claim, which proves that step 3 never led to a vote.
The claimant then grants the old owner an entry with the claim's term, which lifts the fence without moving data. That entry names the voting process as its author, and reserves its successor's epoch, which tells it from the entry of a takeover.

A withdrawal supersedes the entries of all processes of the owner, so two rules keep a clone from voting beside its original:

- A range that catches up while it is fenced stays unproved. The claimant withdraws in favour of such an owner only while both witnesses vote.
- A process that gets the entry keeps its role. It keeps its proof only if it is the author, or has followed the author with a proof at each start. Without a proof it catches up again before it votes.

## Restart

A founder votes as soon as `init` has created the cluster, and a new node receives its ranges by handoff. Any other starting node first classifies its data directory. Every message carries its sender's generation and log position,
and peers remember the highest.

| Directory | Detected by | Consequence |
|---|---|---|
| Stale | It is blank or corrupt, is behind its proof, or a peer has seen a later position from this node. Without a proof, a later generation counts too. | The node drops every role and rebuilds by takeover. |
| Proved | Its proof shows that it has everything that its last process made durable. | After 2 s, the node needs only one witness. |
| Unproved | Neither: the machine rebooted, the process was stopped for over 30 s, or the directory was restored or cloned. | The node needs both witnesses. Each range keeps this mark, across restarts, until it has caught up without being fenced. |

Where storage has lost records to a bad block, the node drops its role as if it were stale. For each range that it still owns, it then:

1. records its present entry if necessary and writes the next one, which invalidates late replies of its earlier process;
2. records that entry fully and merges what it missed from both witnesses;
3. votes.

Before step 3, an unproved range asks each witness for the progress that it has seen from earlier generations. If that exceeds the directory's, the range needs both witnesses to vote.

Meanwhile it acknowledges no store. It still writes those above a witness's replicated round, so that it falls no further behind. If it is beyond both witnesses' logs, it may replace its copy once both hold all of it.

With a proved directory, one witness is enough if the other witness or a claimant does not
answer in that role. `confirm-disk` removes the marks of an
unproved directory, but no earlier than 32 s after the process started. Every earlier proof has lapsed by then, so the machine
that the volume came from no longer trusts a snapshot of it.

### Two processes of one node

A clone is unproved, so it votes only after both witnesses hold its entry, which supersedes the original's. Three more
rules keep it from disturbing an original that still serves:

- An unproved node writes its next entry only once both witnesses answer.
- A node at a new address that found a witness silent waits 5 s more before that entry or a claim.
- When gossip reveals two processes, they compare ranks, and the lower one exits. A voting process outranks a proved owner,
  and among equals the later start wins. Below both is a process that has never had all its ranges; of two such, the earlier start wins. A process without any range is lowest.
  A process that finds another at its start goes on only if its directory is proved and the other ranks below a proved owner. The one that stays raises its generation if necessary.

## Finishing a join or a leave

A JOINING node publishes NORMAL when it votes on every range that it is the target of, and no other node has won one of its
token sets. A NORMAL node wins a set over a JOINING one, then the one that has cancelled more leaves with it, and then the lower id. A LEAVING node publishes LEFT when
it has no role, grant, open claim or copy, and another node of its rack has answered as the voting owner of each range
of its tokens. Ranges move independently, so joins and leaves may overlap in any order.

## Healing

Healing changes only the token map, and the takeover above moves the data. So it adds no rule to the quorums, and its timeouts and limits
protect only availability and bandwidth. operations.md lists them. The code is in `dev.tessaline.core.healing`.

SPARE and OUT members have no tokens. OUT is no departure: quorums, recording and `recover` treat the node as any other. To replace member X:

| Step | Spare S | Effect |
|---|---|---|
| 1 | Has seen X DOWN for the delay, and obtains **consent** for every range of X from its owners in both other racks, which vote or have written the entry of their takeover. | |
| 2 | Publishes JOINING with X's tokens, and names X as its predecessor. | X still wins the tokens. |
| 3 | Obtains consent again after 3 s, and publishes X as OUT. If it gets none for 10 s, it releases the tokens, and becomes SPARE again. | S is the target. |
| 4 | Takes over the ranges, and publishes NORMAL. | X is fenced, and then superseded. |

A witness consents only if all of this holds in its own view:

- X has been DOWN and has failed its TCP probes for the whole delay, since the last suspension. So at most one side of a partition acts.
- Healing is not paused or suspended, and no limit is reached.
- No other rack of the range is fenced, and it has not consented for another rack in the last 30 s. Consent precedes the claim because
  descriptors merge claims: a witness could not keep a refused claim from fencing a second rack.

An owner that is OUT is not asked, so a group heals one node at a time. The rack's first three spares, by id, try 20 s apart. If two take the same tokens, the loser releases them after 10 s. Without a spare, another member of the rack
makes steps 1 and 3, and each node that would receive ranges must consent too.

An exclusion raises the high bits of X's member version, which outrank its generation in gossip, so a concurrent restart cannot undo it. The pause and the
times of exclusions are part of the member records too. Since they spread by gossip, nodes that act within the same second can exceed a limit.

| X returns | Then |
|---|---|
| Before step 3 | S releases the tokens, and X catches up. |
| Before the claim | X catches up and hands its ranges to S. If it falls silent again, S drops its pending role and takes over. |
| After the claim | S finishes, or withdraws the claim if it lacks a witness. Since X can see a claim before it learns that it is OUT, an owner waits 5 s before it makes a competing claim. |

X deletes its copy once S votes, as after any move, and then publishes SPARE. An OUT member can also act as the spare if no other is UP.

If S's disk stays full, S gossips that it **yields**, and is then replaced like X, without a further delay.

One of the first three NORMAL members removes an OUT or SPARE member that stays DOWN and fails its probes. That gives up the member's copies, so a voting owner of every range
in every rack must consent. It does so if its descriptor has no claim and does not name the member. A poll that lacks answers is repeated at once, for as long as it gains some.

A claimant that has written its entry, and waits for an OUT or SPARE member to accept it, removes that member once it has been DOWN for the delay. Both other racks must consent for the whole ring,
each by a voting, unfenced owner or by a proved claimant that has written its entry. They then hold every acknowledged write.

## Recovery with data loss

A range that lost its replicas in two racks has no two witnesses, and refuses requests. After
`tessaline recover --accept-data-loss`, the target in each rack without a voting owner:

1. waits 4 s, and for any running transfer, in case a lossless procedure succeeds;
2. asks every member which ranges it has copies of, makes a claim, and sends it to those that have this one, to the nodes that the descriptor names and to the 16 nearest nodes of each rack;
3. waits for every member that has not departed, even if it is DOWN, and merges the copy of every one that has one, whatever its role.
   It then repeats the search and the merges, because a copy with a higher purged round erases what was merged before it;
4. becomes the owner and votes.

The command first asks each member for its process, its log position and its copies, and the request names those processes. A target drops the request if it meets any other process, or if both other racks vote before step 2.
The command repeats the request only while each new process has the restart proof of the one before, and fails at once if a node with a copy lacks it. Below feature level 5, the target takes the processes from gossip, and no proof is reported.

Nodes keep an old copy until their rack has another voting owner or a takeover has two voting witnesses, so stale and
restored disks contribute, as do nodes that lost only their metadata. guarantees.md says what is lost.

## Keeping the number of ranges bounded

The token of a departed node leaves a boundary between ranges that have the same owners but different epochs. Once a
node's ranges have not changed for a minute, it moves such neighbours to one epoch in two steps:

1. It writes and records an entry that **reserves** the common epoch. If that raises the term, the entry counts as
   recorded only when it is fully recorded and not fenced. Witnesses then refuse claims up to the reserved term.
2. It writes the next entry. Any successor of a reserving entry, even a restart's, takes the reserved epoch.

No data moves and the range is never fenced. At the same time the node forgets ranges that have moved away.

## Implementation

`RangeReconciler` runs each procedure above as a function of a range's present state, so lost messages, restarts and changes of the token map
need no code of their own. `RangeCommitter` persists and publishes the result before any message reports it. `OwnershipSettings` has the timeouts and limits.
