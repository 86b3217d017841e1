package dev.tessaline.core.repair.transfer;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.status.MoveKind;
import dev.tessaline.core.repair.copy.LocalCopy;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.DataPlaneBarrier;
import dev.tessaline.core.store.MetadataStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Defers the transfers of an empty node's takeovers, or of a catch-up beyond the logs, and meanwhile clones the store of one witness as files. The clone
 * yields records, cursors and purge bounds, as a first transfer would. The deferred transfers then validate their sources
 * and read only their logs, so a takeover's safety does not depend on which witness was cloned, or when. If no clone
 * is possible, they stream or compare the records. Confined to the control loop.
 */
final class StoreCloner {
    /** A witness is a source if it has this part of the deferred ranges. */
    private static final double MIN_SOURCE_FRACTION = 0.9;

    /** Further takeovers and erasures are awaited for this many request timeouts after the last transfer has arrived. */
    private static final int ARRIVAL_TIMEOUT_COUNT = 3;

    /** A catch-up may need only the other witness, so it waits at most this many request timeouts for its source. */
    private static final int SOURCE_TIMEOUT_COUNT = 20;

    private static final int RETRY_DELAY_DIVISOR = 30;

    private final PullContext context;
    private final LocalCopy copy;
    private final List<SnapshotTransfer> allTransfers;
    private final CopyReplacement replacement;
    private final Metrics.Counter clones;
    private final List<SnapshotTransfer> deferredTransfers = new ArrayList<>();
    private final Set<NodeId> unsuitableSources = new HashSet<>();
    private @Nullable CloneProgress progress;
    private @Nullable CloneAttempt attempt;
    private Cancellable attemptTimer = () -> {};
    private long lastArrivalNanos;
    private long lastProgressNanos;
    private boolean mayHaveStagedFiles = true;

    /** @param allTransfers a live view of the running and the deferred transfers */
    StoreCloner(
            PullContext context,
            List<SnapshotTransfer> allTransfers,
            MetadataStore metadata,
            DataPlaneBarrier barrier) {
        this.allTransfers = allTransfers;
        this.replacement = new CopyReplacement(context, metadata, barrier, this::defersWholeCatchUp);
        this.context = context;
        this.copy = context.copy();
        this.clones = context.environment()
                .metrics()
                .registerCounter("streaming_clones", "Stores of other nodes that this node has installed as files");
        copy.getPublishedRanges().addListener(this::handleRoleChange);
    }

    /** Takes a new transfer. */
    void deferOrStart(SnapshotTransfer transfer) {
        if (transfer.getPurpose() == MoveKind.TAKEOVER
                && context.localProcess().isActive(FeatureLevel.LEVEL_5)
                && allTransfers.size() == deferredTransfers.size() + 1
                && !hasRole()
                && isUntouched(transfer.getUnmergedRanges())) {
            deferTransfer(transfer);
            return;
        }
        if (transfer.getPurpose() != MoveKind.RESTART || !isCatchingUp()) {
            abandonClone();
        }
        transfer.start();
    }

    /** Returns whether {@code transfer}, which is about to start an attempt, waits for a clone instead. */
    boolean tryDeferCatchUp(SnapshotTransfer transfer) {
        if (transfer.getPurpose() != MoveKind.RESTART
                || !context.localProcess().isActive(FeatureLevel.LEVEL_5)
                || !replacement.isApplicable(transfer)) {
            return false;
        }
        deferTransfer(transfer);
        return true;
    }

    private void deferTransfer(SnapshotTransfer transfer) {
        lastArrivalNanos = context.getTimeNanos();
        deferredTransfers.add(transfer);
        if (deferredTransfers.size() == 1) {
            lastProgressNanos = lastArrivalNanos;
        }
        if (progress == null || !progress.isInstalling()) {
            stopAttempt();
            scheduleAttempt(Duration.ZERO);
        }
    }

    boolean isDeferred(SnapshotTransfer transfer) {
        return deferredTransfers.contains(transfer);
    }

    long getLastProgressNanos() {
        return attempt == null ? lastProgressNanos : attempt.getLastProgressNanos(lastProgressNanos);
    }

    /** Returns a part of the ranges being cloned, in proportion to the verified files. */
    RangeSet estimateClonedRanges() {
        if (attempt == null || progress == null) {
            return RangeSet.EMPTY;
        }
        return Intervals.getFraction(attempt.getRanges(), progress.getVerifiedFraction());
    }

    /** Forgets a transfer that has ended. The staged files stay for the next takeover. */
    void removeTransfer(SnapshotTransfer transfer) {
        if (deferredTransfers.remove(transfer)) {
            stopAttempt();
            if (!deferredTransfers.isEmpty()) {
                scheduleAttempt(Duration.ZERO);
            }
        }
    }

    /** Gives up the clone, if any, because records are about to arrive in another way. */
    private void abandonClone() {
        if (!deferredTransfers.isEmpty()) {
            deleteStagedFiles();
            startDeferredTransfers();
        }
    }

    private void startDeferredTransfers() {
        replacement.ruleOut();
        takeDeferredTransfers().forEach(SnapshotTransfer::start);
    }

    private boolean isCatchingUp() {
        return !deferredTransfers.isEmpty() && deferredTransfers.getFirst().getPurpose() == MoveKind.RESTART;
    }

    private boolean defersWholeCatchUp() {
        RangeSet deferredOnce = RangeSet.EMPTY;
        RangeSet deferredTwice = RangeSet.EMPTY;
        for (SnapshotTransfer transfer : deferredTransfers) {
            deferredTwice = deferredTwice.union(deferredOnce.intersect(transfer.getUnmergedRanges()));
            deferredOnce = deferredOnce.union(transfer.getUnmergedRanges());
        }
        return allTransfers.size() == deferredTransfers.size()
                && deferredTwice.equals(copy.findOwnedRanges(RangeSet.ALL));
    }

    /** Staged files outlast their installation until the first vote, so that a restart before it does not lose them. */
    private void handleRoleChange() {
        if ((mayHaveStagedFiles || !replacement.isRuledOut())
                && !copy.findRanges(RangeSet.ALL, ReplicaState::acceptsStores).isEmpty()) {
            replacement.ruleOut();
            deleteStagedFiles();
            abandonClone();
        } else if (!deferredTransfers.isEmpty() && !isCatchingUp() && hasRole()) {
            abandonClone();
        }
    }

    private boolean hasRole() {
        return !copy.findRanges(RangeSet.ALL, state -> state.role() != Role.NONE)
                .isEmpty();
    }

    /** A clone passes no purge fence, so it must be the first thing that a copy learns since its erasure. */
    private boolean isUntouched(RangeSet ranges) {
        return copy.getCursors().getCoveredRanges().intersect(ranges).isEmpty()
                && Intervals.select(copy.getBounds().getSnapshot(), ranges).stream()
                        .allMatch(bounds -> bounds.value().equals(PurgeBounds.INITIAL));
    }

    private void scheduleAttempt(Duration delay) {
        attemptTimer = context.environment().loop().schedule(delay, this::startAttempt);
    }

    private void startAttempt() {
        // The transfer from the other witness may have succeeded, and yielded a cursor.
        if (isCatchingUp()
                && (allTransfers.size() == 1 || !deferredTransfers.stream().allMatch(replacement::isApplicable))) {
            abandonClone();
            return;
        }
        RangeSet ranges = deferredTransfers.stream()
                .map(SnapshotTransfer::getUnmergedRanges)
                .reduce(RangeSet.EMPTY, RangeSet::union);
        // The order of the ids selects the same source after a restart, whose files are staged.
        for (Map.Entry<NodeId, RangeSet> witness : findWitnessRanges(ranges).entrySet()) {
            if (witness.getValue().getRingFraction() >= MIN_SOURCE_FRACTION * ranges.getRingFraction()
                    && !unsuitableSources.contains(witness.getKey())) {
                startAttempt(witness.getKey(), witness.getValue());
                return;
            }
        }
        abandonClone();
    }

    private void startAttempt(NodeId source, RangeSet ranges) {
        if (progress == null || !progress.getSource().equals(source)) {
            progress = new CloneProgress(
                    source,
                    context.environment().clock(),
                    byteCount -> deferredTransfers.getFirst().addTransferredBytes(byteCount));
        }
        CloneProgress sourceProgress = progress;
        mayHaveStagedFiles = true;
        attempt = new CloneAttempt(
                context,
                sourceProgress,
                ranges,
                isCatchingUp() ? replacement : null,
                outcome -> handleOutcome(sourceProgress, outcome));
        attempt.start();
    }

    private NavigableMap<NodeId, RangeSet> findWitnessRanges(RangeSet ranges) {
        NavigableMap<NodeId, RangeSet> rangesByWitness = new TreeMap<>();
        for (Interval<ReplicaState> state :
                Intervals.select(copy.getPublishedRanges().getSnapshot(), ranges)) {
            List<Entry> entries = state.value().descriptor().entries();
            IntStream.range(0, entries.size())
                    .filter(rack -> isWitnessRack(state.value(), rack))
                    .forEach(rack -> rangesByWitness.merge(
                            entries.get(rack).owner(), RangeSet.of(state.range()), RangeSet::union));
        }
        return rangesByWitness;
    }

    private boolean isWitnessRack(ReplicaState state, int rack) {
        NodeId localId = context.localProcess().getNodeId();
        if (state.role() == Role.OWNER) {
            return !state.descriptor().getEntry(rack).owner().equals(localId);
        }
        return state.descriptor().claims().stream()
                .anyMatch(claim -> claim.node().equals(localId) && claim.rack() != rack);
    }

    private void handleOutcome(CloneProgress sourceProgress, CloneAttempt.Outcome outcome) {
        stopAttempt();
        Duration timeout = context.settings().requestTimeout();
        if (isCatchingUp()
                && (outcome == CloneAttempt.Outcome.INVALID_SOURCE || outcome == CloneAttempt.Outcome.INTERRUPTED)) {
            if (sourceProgress.hasStarted()
                    && context.getTimeNanos() - sourceProgress.getLastChunkNanos()
                            < SOURCE_TIMEOUT_COUNT * timeout.toNanos()) {
                sourceProgress.countInterruption();
                scheduleAttempt(timeout.dividedBy(3));
            } else {
                abandonClone();
            }
            return;
        }
        switch (outcome) {
            case INSTALLED -> {
                clones.increment();
                startDeferredTransfers();
            }
            // The takeovers record their claims again, and start new transfers once both witnesses vote.
            case INVALID_SOURCE -> takeDeferredTransfers().forEach(SnapshotTransfer::rejectAllRanges);
            case INTERRUPTED -> {
                sourceProgress.countInterruption();
                scheduleAttempt(timeout.dividedBy(RETRY_DELAY_DIVISOR));
            }
            case FAILED -> retrySourceIf(sourceProgress.allowNextAttempt(), sourceProgress, timeout.dividedBy(3));
            case PREMATURE ->
                retrySourceIf(
                        context.getTimeNanos() - lastArrivalNanos < ARRIVAL_TIMEOUT_COUNT * timeout.toNanos(),
                        sourceProgress,
                        timeout.dividedBy(RETRY_DELAY_DIVISOR));
            case UNSUITABLE_SOURCE -> retrySourceIf(false, sourceProgress, Duration.ZERO);
        }
    }

    private void retrySourceIf(boolean allowed, CloneProgress sourceProgress, Duration delay) {
        if (!allowed) {
            unsuitableSources.add(sourceProgress.getSource());
        }
        scheduleAttempt(allowed ? delay : Duration.ZERO);
    }

    private void stopAttempt() {
        attemptTimer.cancel();
        if (attempt != null) {
            lastProgressNanos = getLastProgressNanos();
            attempt.cancel();
            attempt = null;
        }
    }

    private List<SnapshotTransfer> takeDeferredTransfers() {
        stopAttempt();
        List<SnapshotTransfer> transfers = List.copyOf(deferredTransfers);
        deferredTransfers.clear();
        unsuitableSources.clear();
        return transfers;
    }

    private void deleteStagedFiles() {
        progress = null;
        if (mayHaveStagedFiles) {
            mayHaveStagedFiles = false;
            copy.getStore().getFiles().deleteStagedFiles();
        }
    }
}
