package dev.tessaline.core.ownership.state;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.Epoch;
import dev.tessaline.core.ownership.descriptor.ProcessRef;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.message.RangeReport;
import dev.tessaline.core.ownership.message.RangeRequest;
import dev.tessaline.core.ownership.persistence.RangeRecord;
import dev.tessaline.core.ownership.persistence.Stage;
import dev.tessaline.core.ownership.persistence.StartMode;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.status.OwnershipEvent;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenRange;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * This node's state for a run of tokens, with the transitions that more than one procedure makes. The state runs ahead
 * of the disk: {@link RangeCommitter} holds back every effect of a change until the change is durable. Confined to the
 * control loop.
 */
public final class LocalRange {
    /** Gossip reaches every live node within this time. */
    private static final Duration UNKNOWN_OWNER_TIMEOUT = Duration.ofSeconds(30);

    private final OwnershipContext context;
    private TokenRange tokens;
    private RangeRecord record;
    private boolean voting;

    private @Nullable RangeWork work;

    /** The node that should own the range in the local rack; {@link NodeId#NONE} until the token map is consulted. */
    public NodeId target = NodeId.NONE;

    /** Whether the owner has yet to write the entry that voids the replies of its earlier process. */
    public boolean needsRestartEntry;

    /** Whether this LEAVING node has yet to see another node of its rack vote on the range. */
    public boolean awaitsSuccessor;

    /** Whether the local copy is being deleted. No procedure runs meanwhile. */
    public boolean discarding;

    /** Whether an input of the procedures has changed since they last ran. */
    public boolean dirty = true;

    /** Whether the record or the voting flag has changed since the last commit began. */
    boolean uncommitted;

    LocalRange(OwnershipContext context, TokenRange tokens, RangeRecord record) {
        this.context = context;
        this.tokens = tokens;
        this.record = record;
    }

    /** Shortens this range to end before {@code token}, and returns the rest with a copy of the state. */
    LocalRange splitAt(long token) {
        LocalRange rest = new LocalRange(context, new TokenRange(token, tokens.last()), record);
        tokens = new TokenRange(tokens.first(), token - 1);
        rest.voting = voting;

        rest.work = work == null ? null : new RangeWork(work);
        rest.target = target;
        rest.needsRestartEntry = needsRestartEntry;
        rest.awaitsSuccessor = awaitsSuccessor;
        rest.discarding = discarding;
        rest.dirty = dirty;
        rest.uncommitted = uncommitted;
        return rest;
    }

    /** Extends this range over {@code next} if both are idle, adjacent and equal, and returns whether it did. */
    boolean tryAppend(LocalRange next) {
        if (!isIdle()
                || !next.isIdle()
                || !precedes(next)
                || !target.equals(next.target)
                || awaitsSuccessor != next.awaitsSuccessor
                || voting != next.voting
                || !record.equals(next.record)) {
            return false;
        }
        tokens = new TokenRange(tokens.first(), next.tokens.last());
        return true;
    }

    public boolean precedes(LocalRange next) {
        return tokens.last() + 1 == next.tokens.first();
    }

    public TokenRange getTokens() {
        return tokens;
    }

    public RangeRecord getRecord() {
        return record;
    }

    public RangeDescriptor getDescriptor() {
        return record.descriptor();
    }

    /** Returns the entry of the local rack. */
    public Entry getEntry() {
        return getDescriptor().getEntry(context.rack());
    }

    public Stage getStage() {
        return record.stage();
    }

    public Role getRole() {
        return getStage().getRole();
    }

    public boolean isVoting() {
        return voting;
    }

    public boolean isFenced() {
        return getDescriptor().isFenced(context.rack());
    }

    /** Returns whether this owner has the first entry of a takeover, and may not vote until that is recorded. */
    public boolean isOpeningTerm() {
        return !voting
                && getStage() == Stage.UNRECORDED
                && getEntry().epoch().sequence() == 0
                && !getEntry().isWithdrawal();
    }

    public boolean isLocalTarget() {
        return context.isLocal(target);
    }

    public boolean isLocalProcessPending() {
        return context.process().equals(getEntry().pending());
    }

    /**
     * Returns whether the owner in the local rack has departed, or is still no member after a timeout. A joiner can die
     * as an owner before gossip has spread its membership, and no operator can remove a node that nobody knows.
     */
    public boolean awaitOwnerDeparture() {
        Member owner = context.clusterView().getMember(getEntry().owner());
        return owner == null
                ? getWork().awaitTimeout(RangeWork.Timeout.UNKNOWN_OWNER, UNKNOWN_OWNER_TIMEOUT)
                : owner.state().isDeparted() || context.isInOtherRack(owner.id(), context.rack());
    }

    /** Returns whether the owner in the local rack is another node that has lost its tokens to healing. */
    public boolean isOwnerExcluded() {
        Member owner = context.findPeer(getEntry().owner());
        return owner != null && owner.state().isStandby();
    }

    /** Returns whether the procedures have seen the present state and have nothing to do. */
    public boolean isIdle() {
        return work == null && !dirty;
    }

    /** Returns the volatile progress, and creates it if the range is idle. */
    public RangeWork getWork() {
        if (work == null) {
            work = new RangeWork();
        }
        return work;
    }

    public void becomeIdle() {
        work = null;
    }

    ReplicaState createReplicaState() {
        // A restarted PENDING node may have lost stores that its earlier process acknowledged.
        Role role = getRole() == Role.PENDING && !isLocalProcessPending() ? Role.NONE : getRole();
        // A refusal under the pending entry would make coordinators leave this node out of the majority.
        return new ReplicaState(
                role,
                voting,
                mayOtherProcessReceive() ? getDescriptor().withEntry(context.rack(), Entry.UNKNOWN) : getDescriptor());
    }

    /** Returns whether another process of this node is pending, and this one has no proof that it has ended. */
    public boolean mayOtherProcessReceive() {
        ProcessRef pending = getEntry().pending();
        return pending != null
                && context.isLocal(pending.node())
                && !isLocalProcessPending()
                && (getRole() != Role.PENDING || record.isUnproved());
    }

    public RangeReport createReport(boolean accepted) {
        return new RangeReport(
                context.process(),
                record,
                voting,
                accepted,
                context.store().isStoring(),
                isDeferringHandoff(),
                context.startedStale());
    }

    /** Returns whether this target has yet to admit the handoff of the range. */
    public boolean isDeferringHandoff() {
        RangeWork.Wait wait =
                work == null || work.isTimeoutStarted(RangeWork.Timeout.ADMITTED_HANDOFF) ? null : work.getWait();
        return wait != null && wait.kind() == MoveKind.HANDOFF_IN && getRole() == Role.NONE && !isLocalProcessPending();
    }

    /** Returns whether the owner in another rack is handing this range off, and both sides are UP. */
    public boolean isMovingInOtherRack() {
        for (int rack : context.getWitnessRacks()) {
            Entry entry = getDescriptor().getEntry(rack);
            if (entry.pending() != null
                    && context.clusterView().isUp(entry.owner())
                    && context.clusterView().isUp(entry.pending().node())) {
                return true;
            }
        }
        return false;
    }

    public RangeRequest createExchangeRequest() {
        return new RangeRequest.Exchange(createReport(false));
    }

    public void setRecord(RangeRecord newRecord) {
        if (newRecord.equals(record)) {
            return;
        }
        Epoch previousEpoch = getEntry().epoch();
        boolean losesRole = getRole() != Role.NONE && newRecord.stage().getRole() == Role.NONE;
        record = newRecord;
        dirty = true;
        uncommitted = true;
        if (losesRole) {
            voting = false;
            needsRestartEntry = false;
        }
        if (work != null && (losesRole || !previousEpoch.equals(getEntry().epoch()))) {
            work.resetForNewEntry();
        }
    }

    public void setStage(Stage stage) {
        setRecord(record.withStage(stage));
    }

    public void setEntry(Entry entry, Stage stage) {
        setRecord(record.withStage(stage).withDescriptor(getDescriptor().withEntry(context.rack(), entry)));
    }

    /** Writes the successor of the present entry. If {@code owner} is another node, this is handoff step 3. */
    public void advanceEntry(NodeId owner, @Nullable ProcessRef pending, @Nullable Epoch reservedEpoch) {
        // Invariant: at most one entry of an owner is unknown to the witnesses. After a disk rollback, the restart
        // entry therefore draws a conflict or has the epoch of that lost entry, and supersedes it.
        if (getStage() != Stage.RECORDED) {
            throw new IllegalStateException(
                    "stage of range %s must be RECORDED to advance its entry, got %s".formatted(tokens, getStage()));
        }
        setEntry(
                new Entry(getEntry().getNextEpoch(), owner, pending, context.process(), reservedEpoch),
                context.isLocal(owner) ? Stage.UNRECORDED : Stage.GRANTING);
    }

    /** Writes a successor entry that names this node as the owner and nothing else. */
    public void renewEntry() {
        advanceEntry(context.process().node(), null, null);
    }

    /** A fenced range stays unproved, because a withdrawal may yet reinstate the process of which this one is a clone. */
    public void startVoting() {
        if (!isFenced()) {
            setRecord(record.asProved());
        }
        voting = true;
        dirty = true;
        uncommitted = true;
    }

    /** Merges a peer's descriptor, and gives up the role if that changes the entry of the local rack. */
    public void mergeDescriptor(RangeDescriptor other) {
        if (other.equals(getDescriptor())) {
            return;
        }
        Entry entry = selectLocalEntry(other.getEntry(context.rack()));
        boolean superseded = !entry.equals(getEntry());
        RangeDescriptor merged = getDescriptor().merge(other).withEntry(context.rack(), entry);
        if (superseded && isWithdrawalEntry(entry)) {
            setRecord(record.withStage(Stage.UNRECORDED).withDescriptor(merged));
            catchUpUnlessProved(entry.author());
            return;
        }
        if (superseded && getRole() == Role.OWNER) {
            context.events().recordEvent(OwnershipEvent.ROLE_SUPERSEDED, entry.owner());
        }
        setRecord(record.withStage(superseded ? Stage.NONE : getStage()).withDescriptor(merged));
    }

    /**
     * A withdrawal supersedes the entries of all processes of this node, including one that has replaced this process. Only its
     * {@code author} and that process's successors therefore keep their proof, and only with a proof does this one go on voting.
     */
    private void catchUpUnlessProved(ProcessRef author) {
        if (!context.processChain().contains(author)) {
            setRecord(record.adjustForStart(StartMode.UNPROVED));
        }
        if (!voting || record.isUnproved() || context.bootClock().isDetectingPause()) {
            voting = false;
            needsRestartEntry = true;
        }
    }

    /** Returns whether {@code entry} is the step 3 entry of the handoff in which this node is PENDING. */
    public boolean isGrantEntry(Entry entry) {
        return getRole() == Role.PENDING
                && context.isLocal(entry.owner())
                && entry.epoch().equals(getEntry().getNextEpoch());
    }

    /** Returns whether {@code entry} withdraws a claim in favour of this owner. Release 0.6.0 does not mark such entries. */
    private boolean isWithdrawalEntry(Entry entry) {
        return getRole() == Role.OWNER
                && context.isLocal(entry.owner())
                && entry.epoch().sequence() == 0
                && entry.epoch().isAbove(getEntry().epoch())
                && (entry.isWithdrawal() || !voting || entry.author().equals(context.process()));
    }

    private Entry selectLocalEntry(Entry received) {
        Entry held = getEntry();
        if (!received.supersedes(held) || isGrantEntry(received)) {
            return held;
        }
        // A node creates no void entry for its own rack: that would depose the rack's present owner as well.
        return held.isVoid() ? held.merge(received) : received;
    }
}
