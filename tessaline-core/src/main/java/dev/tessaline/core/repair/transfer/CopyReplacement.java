package dev.tessaline.core.repair.transfer;

import dev.tessaline.core.ownership.descriptor.Entry;
import dev.tessaline.core.ownership.descriptor.RangeDescriptor;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.repair.copy.LocalCopy;
import dev.tessaline.core.repair.copy.RangeScan;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.repair.protocol.CopyProtocol.Description;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.repair.protocol.RangeCursor;
import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.repair.pull.PullContext;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.DataPlaneBarrier;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.core.wire.Empty;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * The rules by which a restarted owner replaces its copy with a store clone, where a comparison would take longer.
 *
 * <p>Invariant: the copy is erased only if this process has acknowledged no store, and both witnesses vote and have
 * followed its log beyond its start. Each of them then holds every write and promise that the copy has ever
 * acknowledged, so the node may catch up from either, as if its copy were intact. Confined to the control loop.
 */
final class CopyReplacement {
    /** Exists from before an installation in owned ranges until its gap is durable. */
    private static final String UNRECORDED_GAP_KEY = "repair/v1/unrecorded-clone-gap";

    /** A comparison decodes the table files, at about this many times the cost of copying them, but reads no blob file. */
    private static final int SCAN_COST_PER_COPY = 8;

    private static final double FREE_SPACE_PER_FILE_BYTE = 1.2;

    private final PullContext context;
    private final LocalCopy copy;
    private final MetadataStore metadata;
    private final DataPlaneBarrier barrier;
    private final BooleanSupplier transfersDeferred;
    private final ChangeCursor startCursor;
    private final Metrics.Counter replacedCopies;
    private boolean ruledOut;

    /** @param transfersDeferred tells whether the transfers from both witnesses of all owned ranges wait for the clone */
    CopyReplacement(
            PullContext context, MetadataStore metadata, DataPlaneBarrier barrier, BooleanSupplier transfersDeferred) {
        this.transfersDeferred = transfersDeferred;
        this.context = context;
        this.copy = context.copy();
        this.metadata = metadata;
        this.barrier = barrier;
        this.replacedCopies = context.environment()
                .metrics()
                .registerCounter(
                        "streaming_replaced_copies", "Times that a catch-up erased the local copy for a store clone");
        this.startCursor = copy.getStore().getChangeCursor();

        if (!metadata.load(UNRECORDED_GAP_KEY).isEmpty()) {
            copy.getLoads().openGap(TokenRange.ALL);
            closeGap(() -> {});
        }
    }

    /** Makes every later catch-up of this process compare. It must be called when a range begins to accept stores. */
    void ruleOut() {
        ruledOut = true;
    }

    boolean isRuledOut() {
        return ruledOut;
    }

    /** Returns whether the copy may be replaced, and {@code transfer} would have to compare all its ranges. */
    boolean isApplicable(SnapshotTransfer transfer) {
        RangeSet ranges = transfer.getUnmergedRanges();
        return !ruledOut
                && transfer.getUnreportedMergedRanges().isEmpty()
                && copy.getCursors().getSegments(transfer.getSource(), ranges).isEmpty()
                && Intervals.select(copy.getBounds().getSnapshot(), ranges).stream()
                        .noneMatch(bounds -> bounds.value().isUnknown());
    }

    /** Returns whether copying {@code files} beside the present ones is possible, and faster than a comparison. It reuses or frees {@code stagedBytes}. */
    boolean isWorthwhile(List<StoreFile> files, long stagedBytes) {
        long totalBytes = StoreFile.sumSizeBytes(files);
        long scannedBytes = StoreFile.sumSizeBytes(
                files.stream().filter(file -> !file.isBlobFile()).toList());
        return SCAN_COST_PER_COPY * scannedBytes >= totalBytes
                && (double) metadata.getFreeBytes() + stagedBytes >= FREE_SPACE_PER_FILE_BYTE * (double) totalBytes;
    }

    /** Succeeds if erasing {@code ranges} loses nothing, and leaves the store empty. */
    void confirmRedundant(RangeSet ranges, Completion outcome) {
        Consumer<Page<RecordHeader>> onPage = page -> {
            if (ruledOut || !transfersDeferred.getAsBoolean()) {
                completeIf(false, outcome);
            } else if (page.items().isEmpty()) {
                outcome.onComplete(null);
            } else {
                askWitnesses(ranges, outcome);
            }
        };
        copy.getStore().scanHeaders(TokenRange.ALL, null, 1, Callback.of(onPage, outcome::onComplete));
    }

    private void askWitnesses(RangeSet ranges, Completion outcome) {
        Set<NodeId> witnesses = Intervals.select(copy.getPublishedRanges().getSnapshot(), ranges).stream()
                .flatMap(state -> state.value().descriptor().entries().stream())
                .map(Entry::owner)
                .filter(owner -> !owner.equals(context.localProcess().getNodeId()))
                .collect(Collectors.toSet());
        Completion step = Completions.joinAll(witnesses.size() + 1, outcome);
        RangeScan.scanHeaders(
                copy.getStore(),
                ranges.complement(),
                1,
                Callback.of(page -> completeIf(page.items().isEmpty(), step), step::onComplete));
        witnesses.stream()
                .sorted()
                .forEach(witness -> context.peers()
                        .call(
                                CopyProtocol.DESCRIBE,
                                witness,
                                ranges,
                                context.settings().requestTimeout(),
                                (_, description) -> completeIf(!ruledOut && holdsLocalCopy(description, ranges), step),
                                step::onComplete));
    }

    /**
     * Stops the stores that an owner writes during its catch-up, and waits for those in progress. An older one would hide
     * a cloned record.
     */
    void stopStores(RangeSet ranges, Completion onStopped) {
        copy.getBounds().setCatchUpRound(ranges, Long.MAX_VALUE);
        var batch = new MetadataBatch();
        batch.put(UNRECORDED_GAP_KEY, Empty.INSTANCE);
        metadata.write(batch, failure -> barrier.runAfterPendingWrites(() -> onStopped.onComplete(failure)));
    }

    /** Unlike a claimant, an owner is a source for its peers, whose cursors must not pass the cloned records. */
    void openGap() {
        replacedCopies.increment();
        copy.getLoads().openGap(TokenRange.ALL);
    }

    void closeGap(Runnable onDurable) {
        copy.getLoads().closeGap(TokenRange.ALL, () -> {
            var batch = new MetadataBatch();
            batch.delete(UNRECORDED_GAP_KEY);
            metadata.write(batch, _ -> {});
            onDurable.run();
        });
    }

    private boolean holdsLocalCopy(Description description, RangeSet ranges) {
        RangeSet followedRanges = description.cursors().stream()
                .filter(cursors -> cursors.peer().equals(context.localProcess().getNodeId()))
                .flatMap(cursors -> cursors.segments().stream())
                .filter(segment -> segment.cursor().epochId() == startCursor.epochId()
                        && segment.cursor().position() >= startCursor.position())
                .map(RangeCursor::ranges)
                .reduce(RangeSet.EMPTY, RangeSet::union);
        return followedRanges.containsAll(ranges)
                && description.states().stream()
                        .allMatch(state -> isSettledOwner(state.value().replica()));
    }

    /** A node that is receiving a witness's range may have taken its snapshot before the witness followed this log. */
    private static boolean isSettledOwner(ReplicaState state) {
        RangeDescriptor descriptor = state.descriptor();
        return state.role() == Role.OWNER
                && state.voting()
                && descriptor.claims().isEmpty()
                && descriptor.entries().stream().allMatch(entry -> entry.pending() == null);
    }

    private static void completeIf(boolean redundant, Completion completion) {
        completion.onComplete(
                redundant ? null : new RepairException("the local copy may hold a record that is needed"));
    }
}
