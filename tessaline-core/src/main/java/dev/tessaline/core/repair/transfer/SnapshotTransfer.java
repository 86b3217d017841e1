package dev.tessaline.core.repair.transfer;

import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.ownership.transfer.RangeTransfer;
import dev.tessaline.core.repair.protocol.Priority;
import dev.tessaline.core.repair.pull.PeerSession;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link SnapshotAttempt}s until every token is merged or rejected. Progress survives a failed attempt, so a dropped
 * connection costs only the chunks in flight. It reports whole ranges, so that chunks do not split the descriptors.
 */
final class SnapshotTransfer implements RangeTransfer.Transfer, RangeTransfer.Listener {
    /** After a failure, the next attempt starts after this fraction of the request timeout. */
    private static final int RETRY_DELAY_DIVISOR = 30;

    private final PullContext context;
    private final TransferManager manager;
    private final NodeId source;
    private final RangeTransfer.Listener listener;
    private RangeSet unmergedRanges;
    private RangeSet unreportedRanges;
    private @Nullable PeerSession session;
    private long transferredBytes;
    private long lastProgressNanos;
    private int failureCount;

    private boolean cancelled;

    SnapshotTransfer(
            PullContext context,
            TransferManager manager,
            NodeId source,
            RangeSet ranges,
            RangeTransfer.Listener listener) {
        this.context = context;
        this.manager = manager;
        this.source = source;
        this.listener = listener;
        this.unmergedRanges = ranges;
        this.unreportedRanges = ranges;
        this.lastProgressNanos = context.getTimeNanos();
    }

    @Override
    public long getTransferredBytes() {
        return transferredBytes + (session == null ? 0 : session.getMergedBytes());
    }

    @Override
    public long getLastProgressNanos() {
        if (manager.getCloner().isDeferred(this)) {
            return manager.getCloner().getLastProgressNanos();
        }

        return session == null ? lastProgressNanos : session.getLastProgressNanos(lastProgressNanos);
    }

    @Override
    public void cancel() {
        cancelled = true;
        if (session != null) {
            session.close();
        }
        manager.removeTransfer(this);
    }

    @Override
    public MoveKind getPurpose() {
        return listener.getPurpose();
    }

    NodeId getSource() {
        return source;
    }

    RangeSet getUnmergedRanges() {
        return unmergedRanges;
    }

    void addTransferredBytes(long byteCount) {
        transferredBytes += byteCount;
    }

    void rejectAllRanges() {
        onRejected(unreportedRanges);
    }

    /** Starts the transfer, possibly long after its creation. */
    void start() {
        lastProgressNanos = context.getTimeNanos();
        startAttempt();
    }

    RangeSet getUnreportedMergedRanges() {
        return unreportedRanges.subtract(unmergedRanges);
    }

    boolean isSourceAnswering() {
        return failureCount == 0;
    }

    private void startAttempt() {
        if (cancelled || unmergedRanges.isEmpty() || manager.getCloner().tryDeferCatchUp(this)) {
            return;
        }
        PeerSession attemptSession =
                new PeerSession(context, source, unmergedRanges, Priority.TRANSFER, failureCount, this::handleOutcome);
        session = attemptSession;
        if (!context.copy().addWriter(attemptSession)) {
            context.environment().loop().schedule(getRetryDelay(), this::finishAttempt);
            return;
        }
        // Merged parts are validated again, so that a rejection leaves no fragments of a range to report.
        attemptSession.requestDescription(
                unreportedRanges,
                description ->
                        new SnapshotAttempt(context, attemptSession, description, this, this::handleOutcome).start());
    }

    /** Rejects the part of this transfer that is in {@code erasedRanges}, merged or not. */
    void rejectErasedRanges(RangeSet erasedRanges) {
        RangeSet rejected = unreportedRanges.intersect(erasedRanges);
        if (!rejected.isEmpty()) {
            onRejected(rejected);
        }
    }

    @Override
    public boolean isValidSource(TokenRange range, ReplicaState state) {
        return listener.isValidSource(range, state);
    }

    @Override
    public void onMerged(RangeSet ranges) {
        failureCount = 0;
        unmergedRanges = unmergedRanges.subtract(ranges);
        reportMergedRanges();
    }

    @Override
    public void onRejected(RangeSet ranges) {
        unmergedRanges = unmergedRanges.subtract(ranges);
        unreportedRanges = unreportedRanges.subtract(ranges);
        // Deferred, because the listener may be the caller of discardCopy.
        context.environment().loop().execute(() -> reportOutcome(ranges, listener::onRejected));
        reportMergedRanges();
    }

    private void reportMergedRanges() {
        RangeSet merged = getUnreportedMergedRanges();
        Set<TokenRange> wholeRanges = new LinkedHashSet<>(merged.getRanges());
        wholeRanges.retainAll(new HashSet<>(unreportedRanges.getRanges()));
        if (cancelled || wholeRanges.isEmpty()) {
            return;
        }
        RangeSet ranges = RangeSet.of(wholeRanges);
        Completion onSaved = failure -> context.environment().loop().execute(() -> finishReport(ranges, failure));
        context.copy()
                .getLoads()
                .recordGap(
                        ranges.subtract(context.copy().findOwnedRanges(ranges)),
                        Completions.continueWith(
                                onSaved, () -> context.copy().getBounds().save(onSaved)));
    }

    private void finishReport(RangeSet ranges, @Nullable Exception saveFailure) {
        if (saveFailure != null) {
            context.environment().loop().schedule(getRetryDelay(), this::reportMergedRanges);
            return;
        }
        RangeSet reported = ranges.intersect(unreportedRanges);
        unreportedRanges = unreportedRanges.subtract(reported);
        reportOutcome(reported, listener::onMerged);
    }

    private void reportOutcome(RangeSet ranges, Consumer<RangeSet> outcome) {
        if (unreportedRanges.isEmpty()) {
            manager.removeTransfer(this);
        }
        if (!cancelled && !ranges.isEmpty()) {
            outcome.accept(ranges);
        }
    }

    private void handleOutcome(@Nullable Exception failure) {
        if (failure == null) {
            finishAttempt();
            return;
        }
        failureCount++;
        manager.countRetry();
        context.environment().loop().schedule(getRetryDelay(), this::finishAttempt);
    }

    private void finishAttempt() {
        transferredBytes = getTransferredBytes();
        lastProgressNanos = getLastProgressNanos();
        session = null;
        startAttempt();
    }

    private Duration getRetryDelay() {
        return context.settings().requestTimeout().dividedBy(RETRY_DELAY_DIVISOR);
    }
}
