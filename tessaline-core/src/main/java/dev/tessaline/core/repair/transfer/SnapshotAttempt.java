package dev.tessaline.core.repair.transfer;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.transfer.RangeTransfer;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.repair.protocol.CopyProtocol.Description;
import dev.tessaline.core.repair.protocol.CopyState;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.repair.protocol.RangeCursor;
import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.repair.pull.ChangePull;
import dev.tessaline.core.repair.pull.PeerSession;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.repair.pull.RangePull;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalMap;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * One uninterrupted part of a {@link SnapshotTransfer}. It begins with the source's description, and every later reply
 * must show a valid state and the same purge bounds. The local copy then inherits those bounds and the source's cursor.
 */
final class SnapshotAttempt implements RangePull.Listener {
    /** A failed attempt loses its unfinished exports, which are larger than the steps of a stream. */
    private static final int MAX_EXPORT_FAILURE_COUNT = 2;

    private final PullContext context;
    private final PeerSession session;
    private final RangeTransfer.Listener listener;
    private final Completion onFinished;
    private final Description description;
    private final IntervalSnapshot<PurgeBounds> sourceBounds;
    private RangeSet unfinishedRanges;

    SnapshotAttempt(
            PullContext context,
            PeerSession session,
            Description description,
            RangeTransfer.Listener listener,
            Completion onFinished) {
        this.context = context;
        this.session = session;
        this.description = description;
        this.listener = listener;
        this.onFinished = onFinished;
        this.unfinishedRanges = session.getRanges();
        IntervalMap<PurgeBounds> bounds = new IntervalMap<>(PurgeBounds.INITIAL);
        description
                .states()
                .forEach(interval ->
                        bounds.put(interval.range(), interval.value().bounds()));
        this.sourceBounds = bounds.createSnapshot(Function.identity());
    }

    void start() {
        List<Interval<CopyState>> outdated = findOutdatedIntervals();
        // A copy that takes stores cannot be erased, since it may hold acknowledged writes.
        RangeSet rejected = findInvalidRanges(description.states())
                .union(context.copy().findRanges(Intervals.getRanges(outdated), ReplicaState::acceptsStores));
        if (!rejected.isEmpty()) {
            listener.onRejected(rejected);
            finishRanges(session.getRanges());
        } else if (!outdated.isEmpty()) {
            session.close();
            context.copy().resetRanges(outdated, onFinished);
        } else {
            session.setRangesWithoutPurges(findRangesWithoutPurges());
            forgetLostPurges();
            keepStoresDuringCatchUp();
            startPulls();
        }
    }

    @Override
    public void checkSource(List<Interval<CopyState>> states) {
        boolean sameBounds = states.stream()
                .allMatch(state -> sourceBounds.getIntervals(state.range()).stream()
                        .allMatch(bounds -> bounds.value().equals(state.value().bounds())));
        if (!sameBounds || !findInvalidRanges(states).isEmpty()) {
            session.abort(new RepairException("the state of the source changed"));
        }
    }

    @Override
    public void onPulled(RangeSet ranges) {
        context.copy().inheritFromSource(session.getPeer(), description, Intervals.select(sourceBounds, ranges));
        listener.onMerged(ranges);
        finishRanges(ranges);
    }

    /** A restore writes to owned ranges outside the log and the purge rules, so it is left to the stream of records. */
    @Override
    public boolean admitsFiles(TokenRange range) {
        RangeSet ranges = RangeSet.of(range);
        return context.localProcess().isActive(FeatureLevel.LEVEL_5)
                && context.settings().minCloneBytes() < Long.MAX_VALUE
                && session.getFailureCount() <= MAX_EXPORT_FAILURE_COUNT
                && context.copy().getRestoreMarker().getBackupId() == null
                && findIntervals(
                                ranges,
                                (local, source) -> !source.replica().voting()
                                        || source.bounds().partial()
                                        || source.bounds().predatesPurgeOf(local))
                        .isEmpty();
    }

    /** No purge round advances while an owner does not vote, so a voting source's replicated round bounds every purged round. */
    private void keepStoresDuringCatchUp() {
        for (Interval<CopyState> source : description.states()) {
            RangeSet ranges = context.copy().findOwnedRanges(RangeSet.of(source.range()));
            if (source.value().replica().voting() && !ranges.isEmpty()) {
                context.copy()
                        .getBounds()
                        .setCatchUpRound(ranges, source.value().bounds().replicatedRound());
            }
        }
    }

    private void startPulls() {
        RangeSet scanned = findRangesToScan();
        RangeSet empty = findEmptyRanges(scanned);
        RangeSet loaded = Intervals.getFirstRanges(empty, CopyProtocol.MAX_RANGES_PER_REQUEST);
        // The next attempt takes the others with a new description, whose cursors the peers' logs still reach
        // afterwards.
        finishRanges(empty.subtract(loaded));
        new RangePull(context, session, context.settings().maxConcurrentChunks(), this)
                .start(scanned.subtract(empty), loaded);

        RangeSet followed = session.getRanges().subtract(scanned);
        List<RangeCursor> segments = context.copy().getCursors().getSegments(session.getPeer(), followed);
        new ChangePull(context, session, segments, description.head(), pulled -> {
                    finishRanges(followed.subtract(pulled));
                    confirmSource(pulled);
                })
                .pullNextSegment();
    }

    /** Returns the part of {@code ranges} in which a new copy receives its first snapshot. */
    private RangeSet findEmptyRanges(RangeSet ranges) {
        return context.copy()
                .findRanges(ranges, state -> state.role() == Role.NONE)
                .subtract(context.copy().getCursors().getCoveredRanges())
                .union(context.copy().findRanges(ranges, state -> state.role() == Role.PENDING));
    }

    /** Losing a copy changes its owner's entry, so a valid state before and after the pull covers every read between. */
    private void confirmSource(RangeSet pulled) {
        if (!pulled.isEmpty()) {
            session.requestDescription(pulled, after -> {
                checkSource(after.states());
                if (session.isOpen()) {
                    onPulled(pulled);
                }
            });
        }
    }

    /** An earlier process may have erased a copy that it did not own, and failed to persist the removal of its cursors. */
    private RangeSet findRangesToScan() {
        RangeSet leftovers = context.copy()
                .findRanges(session.getRanges(), state -> state.role() != Role.OWNER)
                .intersect(context.copy().getRangesWithLoadedCursors());
        return context.copy()
                .getCursors()
                .findUncoveredRanges(session.getPeer(), session.getRanges())
                .union(leftovers);
    }

    private void finishRanges(RangeSet ranges) {
        unfinishedRanges = unfinishedRanges.subtract(ranges);
        if (unfinishedRanges.isEmpty() && session.isOpen()) {
            session.close();
            onFinished.onComplete(null);
        }
    }

    private RangeSet findInvalidRanges(List<Interval<CopyState>> states) {
        return Intervals.findRanges(
                states,
                state -> !listener.isValidSource(state.range(), state.value().replica()));
    }

    /**
     * Returns the source's states wherever the local copy may hold keys whose tombstones the source has erased. An owner's bounds are unknown
     * only between a recovery and its first purge round, so such a copy predates every purge.
     */
    private List<Interval<CopyState>> findOutdatedIntervals() {
        List<Interval<CopyState>> outdated = findIntervals(
                session.getRanges().subtract(context.copy().getSalvagedRanges()),
                (local, source) -> isOutdated(local, source));
        outdated.addAll(findIntervals(
                context.copy().findOwnedRanges(session.getRanges()),
                (local, source) -> local.isUnknown() && isOutdated(PurgeBounds.INITIAL, source)));
        return outdated;
    }

    /**
     * Returns where the source is an owner with unknown bounds, which has missed every purge of the local owner. A partial copy is
     * exempt: its purged round can precede the recovery that made the source an owner.
     */
    private RangeSet findRangesWithoutPurges() {
        return Intervals.getRanges(findIntervals(
                context.copy().findOwnedRanges(session.getRanges()),
                (local, source) -> !local.partial()
                        && source.bounds().isUnknown()
                        && source.replica().role() == Role.OWNER));
    }

    private static boolean isOutdated(PurgeBounds local, CopyState source) {
        return local.predatesPurgeOf(source.bounds()) && !source.bounds().partial();
    }

    /**
     * A source that is older than the local purged round, yet votes or is all that remains, means that an operator has accepted
     * the loss of the newer copies. Keeping the purged round would refuse every record that the operator restored.
     */
    private void forgetLostPurges() {
        RangeSet ranges = Intervals.getRanges(findIntervals(
                session.getRanges(),
                (local, source) -> source.bounds().predatesPurgeOf(local)
                        && (local.partial() || source.replica().voting())));
        context.copy()
                .getBounds()
                .update(
                        context.copy().findRanges(ranges, state -> state.role() == Role.NONE),
                        _ -> PurgeBounds.INITIAL);
    }

    private List<Interval<CopyState>> findIntervals(
            RangeSet searchedRanges, BiPredicate<PurgeBounds, CopyState> predicate) {
        List<Interval<CopyState>> matches = new ArrayList<>();
        for (Interval<CopyState> source : description.states()) {
            RangeSet ranges = searchedRanges.intersect(RangeSet.of(source.range()));
            for (Interval<PurgeBounds> local :
                    Intervals.select(context.copy().getBounds().getSnapshot(), ranges)) {
                if (predicate.test(local.value(), source.value())) {
                    matches.add(new Interval<>(local.range(), source.value()));
                }
            }
        }
        return matches;
    }
}
