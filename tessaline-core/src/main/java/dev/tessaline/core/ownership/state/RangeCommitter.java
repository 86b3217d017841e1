package dev.tessaline.core.ownership.state;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.ownership.persistence.RangeRecord;
import dev.tessaline.core.ownership.persistence.RangeRecordCodec;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.DataPlaneBarrier;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the cycle that makes changes to the {@link RangeTable} take effect, one cycle at a time:
 *
 * <ol>
 *   <li>reconcile: the procedures change the table and queue their effects;
 *   <li>persist the intervals that changed, in one atomic batch;
 *   <li>publish the new states to the data loops;
 *   <li>wait for the stores that were accepted under the old states;
 *   <li>run the effects: replies, requests, transfers and deletions.
 * </ol>
 *
 * <p>So a peer that learns of a state knows that it is durable, and that a snapshot taken from now on contains every
 * store acknowledged under an earlier one. A failed write is retried until it succeeds; meanwhile the node serves under
 * its last durable state, as if the later messages were still in transit. Confined to the control loop.
 */
public final class RangeCommitter {
    private static final int MAX_QUEUED_EFFECTS = 1024;

    private final OwnershipContext context;
    private final RangeTable table;
    private final MetadataStore metadataStore;
    private final DataPlaneBarrier barrier;
    private final PublishedRanges publishedRanges;
    private final Metrics.Counter writeFailures;
    private IntervalSnapshot<RangeRecord> durableRecords;
    private Runnable reconciler = () -> {};
    private List<Runnable> queuedEffects = new ArrayList<>();
    private boolean cycleRunning;
    private boolean cycleRequested;
    private OptionalLong failureStartNanos = OptionalLong.empty();

    public RangeCommitter(
            OwnershipContext context,
            RangeTable table,
            MetadataStore metadataStore,
            DataPlaneBarrier barrier,
            PublishedRanges publishedRanges) {
        this.context = context;
        this.table = table;
        this.metadataStore = metadataStore;
        this.barrier = barrier;
        this.publishedRanges = publishedRanges;
        this.durableRecords = RangeRecordCodec.loadRecords(metadataStore);
        this.writeFailures = context.environment()
                .metrics()
                .registerCounter("ownership_metadata_write_failures", "Failed writes of ownership metadata");
    }

    public IntervalSnapshot<RangeRecord> getDurableRecords() {
        return durableRecords;
    }

    /** Sets the first step of each cycle. */
    public void setReconciler(Runnable newReconciler) {
        reconciler = newReconciler;
    }

    /** Runs {@code effect} once all changes made so far are committed. */
    public void runAfterCommit(Runnable effect) {
        queuedEffects.add(effect);
        requestCycle();
    }

    public void requestCycle() {
        cycleRequested = true;
        if (!cycleRunning) {
            cycleRunning = true;
            context.environment().loop().execute(this::runCycle);
        }
    }

    /** Returns whether requests of peers must be dropped, because their replies could not be sent soon. */
    public boolean isSaturated() {
        return failureStartNanos.isPresent() || queuedEffects.size() >= MAX_QUEUED_EFFECTS;
    }

    /** Returns the uptime since which the metadata write has been failing, if it is. */
    public OptionalLong getFailureStartNanos() {
        return failureStartNanos;
    }

    private void runCycle() {
        reconciler.run();
        cycleRequested = false;
        List<Runnable> effects = queuedEffects;
        queuedEffects = new ArrayList<>();
        List<LocalRange> changedRanges = table.getActiveRanges().stream()
                .filter(range -> range.uncommitted)
                .sorted(Comparator.comparingLong(range -> range.getTokens().first()))
                .toList();
        changedRanges.forEach(range -> range.uncommitted = false);
        List<Interval<RangeRecord>> records = mapRanges(changedRanges, LocalRange::getRecord);
        List<Interval<ReplicaState>> states = mapRanges(changedRanges, LocalRange::createReplicaState);
        table.deactivateIdleRanges();
        MetadataBatch batch =
                records.isEmpty() ? new MetadataBatch() : RangeRecordCodec.encodeChanges(durableRecords, records);
        context.processChain()
                .addChanges(
                        batch,
                        changedRanges.stream().anyMatch(range -> range.getRole() == Role.OWNER && range.isFenced())
                                && context.localProcess().isActive(FeatureLevel.LEVEL_5));
        if (changedRanges.isEmpty()) {
            persistBatch(batch, () -> finishCycle(effects));
            return;
        }
        persistBatch(batch, () -> {
            durableRecords = durableRecords.withIntervals(records);
            publishedRanges.publish(publishedRanges.getSnapshot().withIntervals(states));
            barrier.runAfterPendingWrites(() -> finishCycle(effects));
        });
    }

    private static <V> List<Interval<V>> mapRanges(List<LocalRange> ranges, Function<LocalRange, V> mapper) {
        return ranges.stream()
                .map(range -> new Interval<V>(range.getTokens(), mapper.apply(range)))
                .toList();
    }

    private void persistBatch(MetadataBatch batch, Runnable onDurable) {
        if (batch.isEmpty()) {
            onDurable.run();
            return;
        }
        metadataStore.write(batch, failure -> {
            reportWriteOutcome(failure);
            if (failure == null) {
                onDurable.run();
            } else {
                context.environment()
                        .loop()
                        .schedule(context.settings().maxRetryInterval(), () -> persistBatch(batch, onDurable));
            }
        });
    }

    private void reportWriteOutcome(@Nullable Exception failure) {
        EventLog log = context.environment().log();
        if (failure != null) {
            writeFailures.increment();
            if (failureStartNanos.isEmpty()) {
                failureStartNanos = OptionalLong.of(context.getUptimeNanos());
                log.warn("cannot write ownership metadata, so moves wait: " + failure.getMessage());
            }
        } else if (failureStartNanos.isPresent()) {
            failureStartNanos = OptionalLong.empty();
            log.info("ownership metadata is writable again");
        }
    }

    private void finishCycle(List<Runnable> effects) {
        effects.forEach(Runnable::run);
        cycleRunning = false;
        if (cycleRequested) {
            requestCycle();
        }
    }
}
