package dev.tessaline.simulator.disk;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.ChangeListener;
import dev.tessaline.core.store.ChangePage;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RangeExports;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordLoader;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.core.store.StoreFiles;
import dev.tessaline.core.store.VersionedValue;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's stores on a {@link SimulatedDisk}. It uses the freedom that the interfaces allow: a point read is
 * answered inline or later, and a delayed read shows the disk as of its request or as of its callback.
 */
public final class DiskSession implements RecordStore, MetadataStore {
    private static final double INLINE_READ_PROBABILITY = 0.7;

    private final SimulatedDisk disk;
    private final EventLoop loop;
    private final MutationQueue mutations;
    private final RandomGenerator random;
    private final SimulatedExports exports;
    private final StoreFiles files;

    private RangeSet loadingRanges = RangeSet.EMPTY;

    DiskSession(SimulatedDisk disk, EventLoop loop, MutationQueue mutations, RandomGenerator random) {
        this.disk = disk;
        this.loop = loop;
        this.mutations = mutations;
        this.random = random;

        this.exports = new SimulatedExports(disk, this, random);
        this.files = new SimulatedFiles(disk, this, mutations, exports, random);
    }

    @Override
    public void reportPurgeBacklog() {
        disk.recordPurgeBacklog();
    }

    @Override
    public void expireLease() {
        disk.expireLease();
    }

    @Override
    public long getFreeBytes() {
        return disk.getFreeBytes();
    }

    @Override
    public boolean isDiskWritable() {
        return !disk.isOnReserve() && !disk.isFull();
    }

    @Override
    public NavigableMap<String, byte[]> load(String prefix) {
        return disk.getImage().getMetadata(prefix);
    }

    @Override
    public void write(MetadataBatch batch, Completion onDurable) {
        if (disk.takeMetadataFailure(batch)) {
            mutations.submitMutation(() -> {}, _ -> onDurable.onComplete(new StorageException("simulated I/O error")));
        } else {
            mutations.submitMutation(() -> disk.writeMetadata(batch), onDurable);
        }
    }

    @Override
    public void write(PackedRecords records, long deadlineNanos, Completion completion) {
        // The records are decoded at the sync, so a caller that reuses them before the completion stores wrong ones.
        mutations.submitMutation(() -> mergeRecords(records), deadlineNanos, completion);
    }

    private void mergeRecords(PackedRecords records) {
        List<KeyedValue> decoded = records.toList();
        for (int index = 0; index < decoded.size(); index++) {
            KeyedValue record = decoded.get(index);
            disk.mergeRecord(record);
            if (record.value().equals(disk.getImage().getValue(record.key()))) {
                records.markStoredUnchanged(index);
            }
        }
    }

    @Override
    public boolean isWriteQueueFull() {
        return disk.getQueuedMutationCount() >= disk.getWriteQueueCapacity();
    }

    int getQueuedMutationCount() {
        return mutations.getUnsyncedCount();
    }

    @Override
    public void writeAll(List<KeyedValue> records, Completion completion) {
        mutations.submitRecords(() -> records.forEach(disk::mergeRecord), completion);
    }

    @Override
    public RecordLoader openLoader(TokenRange range) {
        checkNotLoading(RangeSet.of(range));
        loadingRanges = loadingRanges.union(RangeSet.of(range));
        return new SimulatedLoader(disk, this, mutations, range);
    }

    @Override
    public StoreFiles getFiles() {
        return files;
    }

    @Override
    public RangeExports getExports() {
        return exports;
    }

    @Override
    public void advanceChangeCursor(Completion completion) {
        mutations.submitMutation(() -> disk.getImage().getChangeLog().advancePosition(), completion);
    }

    @Override
    public void deleteRanges(RangeSet ranges, Completion completion) {
        checkNotLoading(ranges);
        mutations.submitMutation(() -> disk.eraseRecords(image -> image.deleteRanges(ranges)), completion);
    }

    @Override
    public void purge(List<RecordHeader> headers, Completion completion) {
        mutations.submitMutation(() -> disk.eraseRecords(image -> headers.forEach(image::purgeRecord)), completion);
    }

    @Override
    public void prefetch(long[] tokens, int count) {}

    @Override
    public boolean tryRead(RecordBuffer record, int maxValueBytes) {
        if (!disk.hasLease() || disk.isHoldingNextRead() || random.nextDouble() >= INLINE_READ_PROBABILITY) {
            record.setAbsent();
            return false;
        }
        readRecord(record, maxValueBytes);
        return true;
    }

    @Override
    public boolean hasOnlyOlderRecords(long token, long boundMicros) {
        return disk.hasLease()
                && !disk.isHoldingNextRead()
                && random.nextBoolean()
                && disk.getImage().getRecords().tailMap(new Key(token, new byte[0]), true).entrySet().stream()
                        .takeWhile(entry -> entry.getKey().getToken() == token)
                        .map(Map.Entry::getValue)
                        .allMatch(record ->
                                record.version().withoutPendingErasure().timestampMicros() < boundMicros
                                        && !record.version().hasReportHistory()
                                        && record.extension().promise().isNone());
    }

    @Override
    public void read(RecordBuffer record, int maxValueBytes, long deadlineNanos, Completion completion) {
        disk.startRead(() -> this.<@Nullable StorageException>readLater(
                () -> {
                    if (mutations.hasPassed(deadlineNanos)) {
                        return StorageException.createDeadlineError();
                    }
                    readRecord(record, maxValueBytes);
                    return null;
                },
                Callback.<@Nullable StorageException>of(completion::onComplete, completion::onComplete)));
    }

    @Override
    public void scan(TokenRange range, @Nullable Key afterKey, int maxBytes, Callback<Page<KeyedValue>> callback) {
        readLater(() -> readPage(streamRecords(range, afterKey), KeyedValue::getSizeBytes, maxBytes), callback);
    }

    @Override
    public void scanHeaders(
            TokenRange range, @Nullable Key afterKey, int maxCount, Callback<Page<RecordHeader>> callback) {
        readLater(() -> readPage(streamHeaders(range, afterKey), _ -> 1, maxCount), callback);
    }

    @Override
    public void scanKeys(TokenRange range, int maxWeight, Callback<Page<RecordHeader>> callback) {
        readLater(
                () -> readPage(
                        streamHeaders(range, null), header -> header.key().getScanWeight(), maxWeight),
                callback);
    }

    @Override
    public void scanPurgeCandidates(
            TokenRange range,
            @Nullable Key afterKey,
            long dueByMillis,
            int maxWeight,
            Callback<Page<RecordHeader>> callback) {
        Predicate<RecordHeader> isCandidate = header -> header.getPurgeDueMillis() <= dueByMillis;
        readLater(
                () -> readPage(
                        streamHeaders(range, afterKey).filter(isCandidate),
                        header -> header.key().getScanWeight(),
                        maxWeight),
                callback);
    }

    @Override
    public ChangeCursor getChangeCursor() {
        return disk.getImage().getChangeLog().getCursor();
    }

    @Override
    public void readChanges(
            ChangeCursor cursor, RangeSet ranges, int maxCount, Callback<@Nullable ChangePage> callback) {
        this.<@Nullable ChangePage>readLater(
                () -> {
                    ChangePage page = disk.getImage().getChangeLog().readChanges(cursor, ranges, maxCount);
                    disk.countReads(page == null ? 0 : page.changes().size());
                    return page;
                },
                callback);
    }

    @Override
    public void setChangeListener(ChangeListener listener) {
        disk.getImage().getChangeLog().setListener(listener);
    }

    @Override
    public void readChangesAt(long[] positions, Callback<@Nullable List<RecordHeader>> callback) {
        disk.countReads(positions.length);
        this.<@Nullable List<RecordHeader>>readLater(
                () -> disk.getImage().getChangeLog().readChangesAt(positions), callback);
    }

    void losePower() {
        mutations.losePower();
    }

    void removeLoadingRange(TokenRange range) {
        loadingRanges = loadingRanges.subtract(RangeSet.of(range));
    }

    private void readRecord(RecordBuffer record, int maxValueBytes) {
        disk.countReads(1);
        record.setRecord(disk.getImage().getValue(record.toKey()), maxValueBytes);
        if (maxValueBytes == 0) {
            record.setHeader(record.toHeader());
        }
    }

    private void checkNotLoading(RangeSet ranges) {
        if (!loadingRanges.intersect(ranges).isEmpty()) {
            throw new IllegalStateException(
                    "ranges %s overlap those of the open loaders, %s".formatted(ranges, loadingRanges));
        }
    }

    private Stream<KeyedValue> streamRecords(TokenRange range, @Nullable Key afterKey) {
        // A sub-map's own stream would first count all its entries.
        Iterator<Map.Entry<Key, VersionedValue>> entries =
                disk.getImage().selectRecords(range, afterKey).entrySet().iterator();
        return StreamSupport.stream(Spliterators.spliteratorUnknownSize(entries, Spliterator.ORDERED), false)
                .map(entry -> new KeyedValue(entry.getKey(), entry.getValue()));
    }

    private Stream<RecordHeader> streamHeaders(TokenRange range, @Nullable Key afterKey) {
        return streamRecords(range, afterKey).map(KeyedValue::getHeader);
    }

    private <T> Page<T> readPage(Stream<T> source, ToLongFunction<T> itemSize, int maxSize) {
        List<T> items = new ArrayList<>();
        Iterator<T> iterator = source.iterator();
        for (long size = 0; iterator.hasNext() && (items.isEmpty() || size < maxSize); ) {
            items.add(iterator.next());
            size += itemSize.applyAsLong(items.getLast());
        }
        disk.countReads(items.size());
        return new Page<>(items, !iterator.hasNext());
    }

    <T extends @Nullable Object> void readLater(Supplier<T> reader, Callback<T> callback) {
        StorageException failure = disk.drawReadFailure();
        if (failure != null) {
            loop.schedule(disk.drawLatency(), () -> callback.onFailure(failure));
        } else if (random.nextBoolean()) {
            T result = reader.get();
            loop.schedule(disk.drawLatency(), () -> callback.onSuccess(result));
        } else {
            loop.schedule(disk.drawLatency(), () -> callback.onSuccess(reader.get()));
        }
    }
}
