package dev.tessaline.core.repair.copy;

import static dev.tessaline.core.runtime.Completions.continueWith;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.messaging.LocalProcess;
import dev.tessaline.core.ownership.descriptor.PublishedRanges;
import dev.tessaline.core.ownership.descriptor.ReplicaState;
import dev.tessaline.core.ownership.descriptor.Role;
import dev.tessaline.core.repair.persistence.ChangeLogGaps;
import dev.tessaline.core.repair.persistence.CursorTable;
import dev.tessaline.core.repair.persistence.PurgeBoundsTable;
import dev.tessaline.core.repair.persistence.RestoreMarker;
import dev.tessaline.core.repair.protocol.CopyProtocol;
import dev.tessaline.core.repair.protocol.CopyState;
import dev.tessaline.core.repair.protocol.FingerprintCache;
import dev.tessaline.core.repair.protocol.Intervals;
import dev.tessaline.core.repair.protocol.PurgeBounds;
import dev.tessaline.core.repair.protocol.RecordBatch;
import dev.tessaline.core.repair.protocol.RepairException;
import dev.tessaline.core.repair.settings.RepairSettings;
import dev.tessaline.core.replication.ReservationKeys;
import dev.tessaline.core.replication.context.LoadFence;
import dev.tessaline.core.replication.context.ReservationFence;
import dev.tessaline.core.ring.Interval;
import dev.tessaline.core.ring.IntervalSnapshot;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.runtime.Environment;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.DiskInspection;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Changes the local records together with what describes them: the cursors, the purge bounds and the gaps. */
public final class LocalCopy {
    private final LocalProcess localProcess;
    private final RecordStore store;
    private final PurgeBoundsTable bounds;
    private final CursorTable cursors;
    private final ChangeLogGaps gaps;
    private final ChangeLogServer feed;
    private final RangeLoads loads;
    private final LoadFence loadFence = new LoadFence();
    private final ReservationFence reservationFence;
    private final RestoreMarker restoreMarker;
    private final PublishedRanges publishedRanges;
    private final Metrics.Counter receivedBytes;
    private final Metrics.Counter receivedRecords;
    private final int requestCacheCapacity;
    private final Set<Writer> writers = new LinkedHashSet<>();
    private final List<RangeSet> suspendedRanges = new ArrayList<>();
    private RangeSet rangesWithLoadedCursors;
    private RangeSet salvagedRanges;
    private @Nullable FingerprintCache requestedWrites;
    private long mergeCount;

    /** An activity whose progress is void once a part of its ranges is erased. */
    public interface Writer {
        RangeSet getRanges();

        void abort(Exception cause);
    }

    /** {@link RecordStore#writeAll} or {@link RecordLoader#append}. */
    @FunctionalInterface
    public interface RecordSink {
        void storeRecords(List<KeyedValue> records, Completion completion);
    }

    public LocalCopy(
            RepairSettings settings,
            Environment environment,
            LocalProcess localProcess,
            RecordStore store,
            MetadataStore metadata,
            PublishedRanges publishedRanges) {
        this.localProcess = localProcess;
        this.store = store;
        this.requestCacheCapacity = Math.max(16_384, settings.streaming().chunkBytes() / 8);
        this.publishedRanges = publishedRanges;
        this.bounds = new PurgeBoundsTable(metadata, this::getSalvagedRanges);
        this.salvagedRanges = PurgeBoundsTable.loadSalvagedRanges(metadata);
        this.reservationFence = new ReservationFence(metadata);
        this.cursors = new CursorTable(metadata);
        this.rangesWithLoadedCursors = cursors.getCoveredRanges();
        this.gaps = new ChangeLogGaps(metadata);
        this.feed = new ChangeLogServer(store, gaps, environment.clock(), settings);
        this.loads = new RangeLoads(store, gaps, environment);
        // A restore repeats writes that this node may have applied, deleted and purged.
        this.restoreMarker =
                new RestoreMarker(metadata, environment.clock(), loadFence, () -> feed.forgetLocalWrites(RangeSet.ALL));
        Metrics metrics = environment.metrics();
        this.receivedBytes =
                metrics.registerCounter("streaming_received_bytes", "Record bytes received by transfers and repair");
        this.receivedRecords =
                metrics.registerCounter("streaming_received_records", "Records received by transfers and repair");
    }

    public RecordStore getStore() {
        return store;
    }

    public PublishedRanges getPublishedRanges() {
        return publishedRanges;
    }

    public PurgeBoundsTable getBounds() {
        return bounds;
    }

    public CursorTable getCursors() {
        return cursors;
    }

    public ChangeLogServer getFeed() {
        return feed;
    }

    public LoadFence getLoadFence() {
        return loadFence;
    }

    public ReservationFence getReservationFence() {
        return reservationFence;
    }

    public RestoreMarker getRestoreMarker() {
        return restoreMarker;
    }

    public RangeLoads getLoads() {
        return loads;
    }

    /** Returns the part of {@code ranges} whose local state satisfies {@code predicate}. */
    public RangeSet findRanges(RangeSet ranges, Predicate<ReplicaState> predicate) {
        return Intervals.findRanges(
                Intervals.select(publishedRanges.getSnapshot(), ranges), interval -> predicate.test(interval.value()));
    }

    public RangeSet findOwnedRanges(RangeSet ranges) {
        return findRanges(ranges, state -> state.role() == Role.OWNER);
    }

    /**
     * Forgets what may claim more than the records hold after corruption.
     * The writes precede those of the ownership protocol, and a failed one is repeated by the next save.
     */
    public void forgetUnreliableState(DiskInspection disk) {
        RangeSet ranges = disk.condition() == DiskCondition.CORRUPT ? RangeSet.ALL : disk.lostRanges();
        if (!ranges.isEmpty()) {
            cursors.removeCursorsOfAllPeers((_, covered) -> covered.intersect(ranges));
            cursors.save(_ -> {});
            bounds.update(ranges, _ -> PurgeBounds.INITIAL);
            bounds.update(disk.salvagedRanges(), _ -> PurgeBounds.UNKNOWN);
            bounds.save(_ -> {});
            restoreMarker.forgetLoadedRanges(ranges);
            gaps.removeGaps(ranges);
            gaps.save(_ -> {});
        }
    }

    /** Makes {@link #addWriter} refuse new writers of {@code ranges}, until the result runs. */
    public Runnable suspendNewWriters(RangeSet ranges) {
        suspendedRanges.add(ranges);
        return () -> suspendedRanges.remove(ranges);
    }

    /** Registers {@code writer}, or returns false while a part of its ranges is being erased or replaced. */
    public boolean addWriter(Writer writer) {
        return suspendedRanges.stream()
                        .allMatch(ranges -> ranges.intersect(writer.getRanges()).isEmpty())
                && writers.add(writer);
    }

    public int countWriters() {
        return writers.size();
    }

    public void removeWriter(Writer writer) {
        writers.remove(writer);
    }

    /** Returns whether {@code key} is that of a hidden record, and the feature level no longer uses those. */
    public boolean isObsolete(Key key) {
        return ReservationKeys.isReservationKey(key) && localProcess.isActive(FeatureLevel.LEVEL_5);
    }

    /**
     * Passes the records of {@code batch} that the purged round admits to {@code sink}, apart from obsolete ones. A
     * later purge takes effect after that.
     */
    public void mergeRecords(
            RecordBatch batch,
            IntervalSnapshot<PurgeBounds> boundsBeforeRequest,
            RecordSink sink,
            Completion onStored) {
        receivedBytes.add(batch.getSizeBytes());
        receivedRecords.add(batch.getRecords().size());
        List<KeyedValue> records = batch.selectAdmissibleRecords(bounds);
        records.removeIf(record -> isObsolete(record.key()));
        if (batch.isOvertakenByPurge(boundsBeforeRequest, bounds.getSnapshot())) {
            // The refused record may be live, and dropping it would move the cursor past a write that never arrives.
            onStored.onComplete(new RepairException("a purge round overtook the reply"));
        } else if (records.isEmpty()) {
            onStored.onComplete(null);
        } else if (records.stream()
                .anyMatch(record -> loadFence.refusesWrite(
                        record.key().getToken(), record.value().version().timestampMicros()))) {
            onStored.onComplete(new RepairException("a restore is committing records to the range"));
        } else {
            mergeCount++;
            sink.storeRecords(records, onStored);
        }
    }

    /** Notes that {@code change} is being fetched, and returns false if that was noted recently. */
    public boolean markRequested(RecordHeader change) {
        if (requestedWrites == null) {
            requestedWrites = new FingerprintCache(requestCacheCapacity);
        }
        long fingerprint = change.computeFingerprint();
        if (requestedWrites.contains(fingerprint)) {
            return false;
        }
        requestedWrites.add(fingerprint);
        return true;
    }

    /** Returns the ranges whose cursors may stem from an earlier process. */
    public RangeSet getRangesWithLoadedCursors() {
        return rangesWithLoadedCursors;
    }

    /**
     * Returns the ranges under recovery with records from a copy whose bounds were unknown. Their bounds may understate what they hold.
     * An owner has merged every copy, and its stored mark may be as old as a restored snapshot, so owned ranges never count.
     */
    public RangeSet getSalvagedRanges() {
        return salvagedRanges.subtract(findOwnedRanges(salvagedRanges));
    }

    /**
     * Records that this copy has every record that {@code peer} held after it sent {@code description}, in the intervals of
     * its bounds {@code source}.
     */
    public void inheritFromSource(
            NodeId peer, CopyProtocol.Description description, List<Interval<PurgeBounds>> source) {
        RangeSet ranges = Intervals.getRanges(source);
        cursors.putCursor(peer, ranges, description.head());
        cursors.inheritCursors(description.cursors(), ranges);
        inheritBounds(source);
    }

    /** Records that the intervals of {@code source} have merged every record of a copy with those bounds. */
    public void inheritBounds(List<Interval<PurgeBounds>> source) {
        for (var intervals : List.of(source, Intervals.select(bounds.getSnapshot(), Intervals.getRanges(source)))) {
            salvagedRanges = salvagedRanges.union(
                    Intervals.findRanges(intervals, interval -> interval.value().isUnknown()));
        }
        bounds.combine(source, PurgeBounds::inheritFrom);
    }

    public long getMergeCount() {
        return mergeCount;
    }

    /** Erases the records, cursors and bounds of {@code ranges}, and aborts the writers that overlap them. */
    public void eraseRanges(RangeSet ranges, Completion onDurable) {
        Runnable resumeWriters = suspendNewWriters(ranges);
        abortWriters(ranges);
        restoreMarker.forgetLoadedRanges(ranges);
        rangesWithLoadedCursors = rangesWithLoadedCursors.subtract(ranges);
        salvagedRanges = salvagedRanges.subtract(ranges);
        cursors.removeCursorsOfAllPeers((_, covered) -> covered.intersect(ranges));
        // Unknown bounds keep salvaged records from continuous repair, so they must outlast those records.
        bounds.update(ranges, local -> local.isUnknown() ? local : PurgeBounds.INITIAL);
        bounds.setCatchUpRound(ranges, Long.MAX_VALUE);
        Completion onFinished = failure -> {
            resumeWriters.run();
            feed.forgetLocalWrites(ranges);
            onDurable.onComplete(failure);
        };
        Completion step =
                Completions.joinAll(3, continueWith(onFinished, () -> resetUnknownBounds(ranges, onFinished)));
        // Storage applies these in order, so a crash cannot leave a cursor that describes erased records.
        cursors.save(step);
        bounds.save(step);
        store.deleteRanges(ranges, step);
    }

    private void resetUnknownBounds(RangeSet erasedRanges, Completion onDurable) {
        RangeSet unknownRanges = Intervals.findRanges(
                Intervals.select(bounds.getSnapshot(), erasedRanges),
                interval -> interval.value().isUnknown());
        if (unknownRanges.isEmpty()) {
            onDurable.onComplete(null);
        } else {
            bounds.update(unknownRanges, _ -> PurgeBounds.INITIAL);
            bounds.save(onDurable);
        }
    }

    private void abortWriters(RangeSet ranges) {
        for (Writer writer : new ArrayList<>(writers)) {
            if (!writer.getRanges().intersect(ranges).isEmpty()) {
                writer.abort(new RepairException("the local copy was erased"));
            }
        }
    }

    /** Erases the local copy of the intervals of {@code source}, and takes over their purged rounds. */
    public void resetRanges(List<Interval<CopyState>> source, Completion onDurable) {
        eraseRanges(Intervals.getRanges(source), continueWith(onDurable, () -> adoptPurgedRounds(source, onDurable)));
    }

    /** Takes over the purged rounds of {@code source}. The local copy of its intervals must be empty. */
    public void adoptPurgedRounds(List<Interval<CopyState>> source, Completion onDurable) {
        bounds.combine(
                source,
                (local, state) -> PurgeBounds.createForEmptyCopy(
                        Math.max(local.purgedRound(), state.bounds().purgedRound())));
        bounds.save(onDurable);
    }
}
