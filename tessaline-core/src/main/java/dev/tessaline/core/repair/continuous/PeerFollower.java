package dev.tessaline.core.repair.continuous;

import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChangeCheck;
import dev.tessaline.core.repair.protocol.CopyProtocol.ChangeCheckReply;
import dev.tessaline.core.repair.protocol.CopyState;
import dev.tessaline.core.repair.protocol.Fingerprints;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.protocol.RangeCursor;
import dev.tessaline.core.repair.pull.ChangePull;
import dev.tessaline.core.repair.pull.PeerSession;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.repair.pull.RangePull;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.ChangeCursor;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Brings the ranges shared with one peer up to date, by the cheapest means that works: a datagram check, then the change
 * log, then a full comparison. The peer's role is irrelevant, because merging a record that the purged round admits is always
 * safe, and a cursor only speaks of what the peer holds. A peer that has lost its purge bounds sends no records until it votes.
 */
final class PeerFollower {
    /** A comparison pauses after this many polling intervals, so that the cursors it has created do not expire. */
    private static final int COMPARISON_SLICE_INTERVALS = 10;

    /** A slice also lasts this many times its longest wait for a reply, since the next one repeats its unfinished comparison. */
    private static final int MIN_REPLIES_PER_SLICE = 4;

    private final PullContext context;
    private final Duration pollInterval;
    private final NodeId peer;
    private final BooleanSupplier comparisonAllowed;
    private @Nullable PeerSession currentSession;
    private boolean comparing;
    private int failureCount;
    private long pollStartNanos;
    private long upToDateNanos;

    PeerFollower(PullContext context, Duration pollInterval, NodeId peer, BooleanSupplier comparisonAllowed) {
        this.context = context;
        this.pollInterval = pollInterval;
        this.peer = peer;
        this.comparisonAllowed = comparisonAllowed;
        this.upToDateNanos = context.getTimeNanos();
    }

    boolean isPolling() {
        return currentSession != null && currentSession.isOpen();
    }

    boolean isComparing() {
        return comparing && isPolling();
    }

    long getLagNanos() {
        return context.getTimeNanos() - upToDateNanos;
    }

    void poll(RangeSet ranges) {
        PeerSession session =
                new PeerSession(context, peer, ranges, Priority.BACKGROUND, failureCount, _ -> failureCount++);
        if (!context.copy().addWriter(session)) {
            return;
        }
        currentSession = session;
        comparing = false;
        pollStartNanos = context.getTimeNanos();
        List<RangeCursor> segments = context.copy().getCursors().getSegments(peer, ranges);
        // After a failure the check is skipped, in case only datagrams are lost.
        if (failureCount > 0
                || segments.stream().anyMatch(segment -> !segment.ranges().equals(ranges))) {
            pullChanges(session);
            return;
        }
        ChangeCheck check = new ChangeCheck(
                segments.isEmpty() ? null : segments.getFirst().cursor(), Fingerprints.hashEncoding(ranges));
        session.call(CopyProtocol.CHECK_CHANGES, check, reply -> handleCheckReply(session, reply));
    }

    private void handleCheckReply(PeerSession session, ChangeCheckReply reply) {
        if (reply.next() == null
                || !reply.fingerprints().stream()
                        .allMatch(context.copy().getFeed().getLocalWrites(session.getRanges())::contains)) {
            pullChanges(session);
            return;
        }
        context.copy().getCursors().putCursor(peer, session.getRanges(), reply.next());
        if (reply.complete()) {
            finishPoll(session);
        } else {
            pullChanges(session);
        }
    }

    private void pullChanges(PeerSession session) {
        List<RangeCursor> segments = context.copy().getCursors().getSegments(peer, session.getRanges());
        new ChangePull(context, session, segments, null, _ -> compareUncoveredRanges(session)).pullNextSegment();
    }

    private void compareUncoveredRanges(PeerSession session) {
        RangeSet uncovered = findUncoveredRanges(session);
        if (uncovered.isEmpty() || !comparisonAllowed.getAsBoolean()) {
            finishPoll(session);
            return;
        }
        comparing = true;
        session.requestDescription(RangeSet.EMPTY, description -> {
            if (description.transferring()) {
                finishPoll(session);
            } else {
                new RangePull(context, session, 1, new ComparisonSlice(session, uncovered, description.head()))
                        .start(uncovered, RangeSet.EMPTY);
            }
        });
    }

    private RangeSet findUncoveredRanges(PeerSession session) {
        return context.copy().getCursors().findUncoveredRanges(peer, session.getRanges());
    }

    private void finishPoll(PeerSession session) {
        session.close();
        failureCount = 0;
        if (findUncoveredRanges(session).isEmpty()) {
            upToDateNanos = pollStartNanos;
        }
    }

    private final class ComparisonSlice implements RangePull.Listener {
        private final PeerSession session;
        private final ChangeCursor head;
        private final long startNanos = context.getTimeNanos();
        private long lastReplyNanos = startNanos;
        private long durationNanos;
        private RangeSet remainingRanges;

        ComparisonSlice(PeerSession session, RangeSet ranges, ChangeCursor head) {
            this.remainingRanges = ranges;
            this.session = session;
            this.head = head;
            this.durationNanos = COMPARISON_SLICE_INTERVALS * pollInterval.toNanos();
        }

        @Override
        public void checkSource(List<Interval<CopyState>> states) {
            long nowNanos = context.getTimeNanos();
            durationNanos = Math.max(durationNanos, MIN_REPLIES_PER_SLICE * (nowNanos - lastReplyNanos));
            lastReplyNanos = nowNanos;
        }

        @Override
        public void onPulled(RangeSet ranges) {
            context.copy().getCursors().putCursor(peer, ranges, head);
            remainingRanges = remainingRanges.subtract(ranges);
            if (remainingRanges.isEmpty() || context.getTimeNanos() - startNanos >= durationNanos) {
                finishPoll(session);
            }
        }
    }
}
