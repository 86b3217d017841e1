package dev.tessaline.core.backup;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.repair.protocol.CopyProtocol.Description;
import dev.tessaline.core.repair.protocol.CopyState;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.repair.protocol.RangeCursor;
import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.repair.pull.ChangePull;
import dev.tessaline.core.repair.pull.PeerSession;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.repair.pull.RangePull;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.ChangeCursor;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges everything that one peer holds in some ranges. It fails unless that peer and this node form a query quorum there
 * from the first reply to the last, by the same rule as a client's read. With a cursor, it reads only the peer's latest writes.
 */
final class QuorumCatchUp implements RangePull.Listener {
    private final PullContext context;
    private final NodeId localId;
    private final PeerSession session;
    private final Runnable onProgress;
    private final Completion outcome;
    private List<Interval<CopyState>> firstStates = List.of();
    private @Nullable ChangeCursor head;
    private RangeSet unpulledRanges;

    QuorumCatchUp(
            PullContext context,
            NodeId localId,
            NodeId peer,
            RangeSet ranges,
            Runnable onProgress,
            Completion outcome) {
        this.context = context;
        this.localId = localId;
        this.session = new PeerSession(context, peer, ranges, Priority.BACKGROUND, 0, outcome::onComplete);
        this.onProgress = onProgress;
        this.outcome = outcome;
        this.unpulledRanges = ranges;
    }

    void start() {
        if (context.copy().addWriter(session)) {
            session.requestDescription(session.getRanges(), this::pullChanges);
        } else {
            session.abort(new RepairException("the local copy is being erased"));
        }
    }

    void cancel() {
        session.close();
    }

    @Override
    public void checkSource(List<Interval<CopyState>> states) {
        if (!states.stream().allMatch(state -> isSameCopy(state) && formsQuorum(state))) {
            session.abort(new RepairException("the other replica does not vote, or the owners have changed"));
        }
    }

    @Override
    public void onPulled(RangeSet ranges) {
        context.copy().getCursors().putCursor(session.getPeer(), ranges, Objects.requireNonNull(head));
        finishRanges(ranges);
    }

    private void pullChanges(Description description) {
        firstStates = description.states();
        head = description.head();
        checkSource(firstStates);
        List<RangeCursor> segments = context.copy().getCursors().getSegments(session.getPeer(), unpulledRanges);
        Consumer<RangeSet> compareOtherRanges = pulled -> {
            finishRanges(pulled);
            new RangePull(context, session, 1, this).start(unpulledRanges, RangeSet.EMPTY);
        };
        new ChangePull(context, session, segments, head, compareOtherRanges).pullNextSegment();
    }

    private void finishRanges(RangeSet ranges) {
        onProgress.run();
        unpulledRanges = unpulledRanges.subtract(ranges);
        if (unpulledRanges.isEmpty()) {
            session.requestDescription(session.getRanges(), description -> {
                checkSource(description.states());
                if (session.isOpen()) {
                    session.close();
                    outcome.onComplete(null);
                }
            });
        }
    }

    /** A peer that loses its copy gets another entry, so an equal descriptor before and after the pull covers every read between. */
    private boolean isSameCopy(Interval<CopyState> peer) {
        return firstStates.stream()
                .filter(first -> first.range().intersect(peer.range()) != null)
                .allMatch(first -> first.value().replica().equals(peer.value().replica()));
    }

    private boolean formsQuorum(Interval<CopyState> peer) {
        RangeSet ranges = RangeSet.of(peer.range());
        ReplicaState peerState = peer.value().replica();
        PurgeBounds peerBounds = peer.value().bounds();
        Predicate<ReplicaState> isConsistent =
                local -> isValidVote(localId, local, peerState) && isValidVote(session.getPeer(), peerState, local);
        return context.copy().findRanges(ranges, isConsistent).equals(ranges)
                && Intervals.select(context.copy().getBounds().getSnapshot(), ranges).stream()
                        .map(Interval::value)
                        .noneMatch(local -> local.predatesPurgeOf(peerBounds) || peerBounds.predatesPurgeOf(local));
    }

    private boolean isValidVote(NodeId voter, ReplicaState state, ReplicaState otherState) {
        Member member = context.peers().cluster().getMember(voter);
        return member != null && isValidVote(member, state, otherState);
    }

    static boolean isValidVote(Member member, ReplicaState state, ReplicaState otherState) {
        return state.voting()
                && !otherState
                        .descriptor()
                        .supersedesOrFences(member.rack(), state.descriptor().getEntry(member.rack()));
    }
}
