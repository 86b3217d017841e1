package dev.tessaline.core.repair.transfer;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.repair.copy.LocalCopy;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Metrics;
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
 * Defers the transfers of an empty node's takeovers, and meanwhile clones the store of one witness as files. The clone
 * yields records, cursors and purge bounds, as a first transfer would. The deferred transfers then validate their sources
 * and read only their logs, so a takeover's safety does not depend on which witness was cloned, or when. If no clone
 * is possible, they stream the records. Confined to the control loop.
 */
final class StoreCloner {
    /** A witness is a source if it has this part of the deferred ranges. */
    private static final double MIN_SOURCE_FRACTION = 0.9;

    /** Further takeovers and erasures are awaited for this many request timeouts after the last transfer has arrived. */
    private static final int ARRIVAL_TIMEOUT_COUNT = 3;

    private static final int RETRY_DELAY_DIVISOR = 30;

    private final PullContext context;
    private final LocalCopy copy;
    private final Metrics.Counter clones;
    private final List<SnapshotTransfer> deferredTransfers = new ArrayList<>();
    private final Set<NodeId> unsuitableSources = new HashSet<>();
    private @Nullable CloneProgress progress;
    private @Nullable CloneAttempt attempt;
    private Cancellable attemptTimer = () -> {};
    private long lastArrivalNanos;
    private long lastProgressNanos;
    private boolean mayHaveStagedFiles = true;

    StoreCloner(PullContext context) {
        this.context = context;
        this.copy = context.copy();
        this.clones = context.environment()
                .metrics()
                .registerCounter("streaming_clones", "Stores of other nodes that this node has installed as files");
        copy.getPublishedRanges().addListener(this::handleRoleChange);
    }

    /** Returns whether {@code transfer} now waits for a clone. No transfer may be running but the deferred ones. */
    boolean tryDefer(SnapshotTransfer transfer) {
        RangeSet ranges = transfer.getUnmergedRanges();
        if (!context.localProcess().isActive(FeatureLevel.LEVEL_5) || hasRole() || !isUntouched(ranges)) {
            return false;
        }
        lastArrivalNanos = context.getTimeNanos();
        deferredTransfers.add(transfer);
        if (deferredTransfers.size() == 1) {
            lastProgressNanos = lastArrivalNanos;
        }
        if (progress == null || !progress.isInstalling()) {
            stopAttempt();
            scheduleAttempt(Duration.ZERO);
        }
        return true;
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
    void abandonClone() {
        if (!deferredTransfers.isEmpty()) {
            deleteStagedFiles();
            takeDeferredTransfers().forEach(SnapshotTransfer::start);
        }
    }

    /** Staged files outlast their installation until the first vote, so that a restart before it does not lose them. */
    private void handleRoleChange() {
        if ((mayHaveStagedFiles || !deferredTransfers.isEmpty()) && hasRole()) {
            deleteStagedFiles();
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
                    source, byteCount -> deferredTransfers.getFirst().addTransferredBytes(byteCount));
        }
        CloneProgress sourceProgress = progress;
        mayHaveStagedFiles = true;
        attempt = new CloneAttempt(context, sourceProgress, ranges, outcome -> handleOutcome(sourceProgress, outcome));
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
        return state.descriptor().claims().stream()
                .anyMatch(claim -> claim.node().equals(localId) && claim.rack() != rack);
    }

    private void handleOutcome(CloneProgress sourceProgress, CloneAttempt.Outcome outcome) {
        stopAttempt();
        Duration timeout = context.settings().requestTimeout();
        switch (outcome) {
            case INSTALLED -> {
                clones.increment();
                takeDeferredTransfers().forEach(SnapshotTransfer::start);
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
