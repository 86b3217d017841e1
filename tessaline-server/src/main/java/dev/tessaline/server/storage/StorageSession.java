package dev.tessaline.server.storage;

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
import dev.tessaline.server.storage.cold.ScanKind;
import dev.tessaline.server.storage.hot.ChangeReader;
import dev.tessaline.server.storage.hot.Prefetcher;
import dev.tessaline.server.storage.records.PurgeScanner;
import dev.tessaline.server.storage.records.RecordDatabase;
import dev.tessaline.server.system.SpareCpuExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One event loop's access to storage. No method but {@link #load} blocks. Confined to that loop. */
final class StorageSession implements RecordStore, MetadataStore {
    /** The components that all sessions share. */
    record Backend(
            Databases databases,
            StorageHealth health,
            Committer committer,
            TableLoaders loaders,
            StorageFiles files,
            PurgeScanner purgeScanner,
            PointReader pointReader,
            BackgroundReader scanReader,
            ThreadPoolExecutor scanValueThreads,
            BackgroundReader spareCpuReader,
            ThreadPoolExecutor spareCpuValueThreads) {}

    /** An estimate of the heap that a queued request and its callback hold beyond the key and value. */
    private static final int REQUEST_OVERHEAD_BYTES = 256;

    /** The same for each record of a request, which exceeds the size of a small record. */
    private static final int RECORD_OVERHEAD_BYTES = 128;

    private final Prefetcher prefetcher;
    private final Executor loop;
    private final Backend backend;
    private final BackgroundReader scanReader;
    private final RecordDatabase records;
    private boolean usableAtPrefetch;

    StorageSession(EventLoop loop, Backend backend) {
        this(loop, backend, backend.scanReader());
    }

    private StorageSession(Executor loop, Backend backend, BackgroundReader scanReader) {
        this.scanReader = scanReader;
        this.loop = loop;
        this.backend = backend;
        this.records = backend.databases().records();
        prefetcher = records.hot().createPrefetcher();
    }

    @Override
    public void prefetch(long[] tokens, int count) {
        usableAtPrefetch = isUsable();
        prefetcher.prefetchHeaders(tokens, count);
    }

    @Override
    public void prefetchValues(long[] tokens, int count) {
        prefetcher.prefetchValues(tokens, count);
    }

    @Override
    public boolean tryRead(RecordBuffer record, int maxValueBytes) {
        return isUsable() && records.tryRead(record, maxValueBytes);
    }

    @Override
    public boolean tryReadPrefetched(RecordBuffer record, int maxValueBytes) {
        return usableAtPrefetch && backend.health().isStillReadable() && records.tryRead(record, maxValueBytes);
    }

    @Override
    public boolean hasOnlyOlderRecords(long token, long boundMicros) {
        return records.hasOnlyOlderRecords(token, boundMicros)
                && usableAtPrefetch
                && backend.health().isStillReadable();
    }

    @Override
    public void read(RecordBuffer record, int maxValueBytes, long deadlineNanos, Completion completion) {
        record.setAbsent();
        backend.pointReader().submit(new PointReader.Request(record, maxValueBytes, deadlineNanos, loop, completion));
    }

    @Override
    public void write(PackedRecords values, long deadlineNanos, Completion completion) {
        if (values.getCount() > 0 && backend.committer().isFull()) {
            refuseWrite(completion);
        } else {
            submit(new Mutation.Merge(values), 0, deadlineNanos, completion);
        }
    }

    @Override
    public boolean isWriteQueueFull() {
        return backend.committer().isFull();
    }

    @Override
    public void writeAll(List<KeyedValue> values, Completion completion) {
        if (!values.isEmpty() && backend.committer().isFull()) {
            refuseWrite(completion);
        } else {
            submitInSlices(values, Mutation.Merge::new, completion);
        }
    }

    @Override
    public RecordStore openBackgroundSession() {
        return new StorageSession(loop, backend, backend.spareCpuReader());
    }

    @Override
    public RecordLoader openLoader(TokenRange range) {
        return backend.loaders().openLoader(this, loop);
    }

    @Override
    public StoreFiles getFiles() {
        return backend.files().openSession(loop);
    }

    @Override
    public RangeExports getExports() {
        return backend.files().openExports(loop);
    }

    @Override
    public boolean isBacklogged() {
        return backend.committer().isCheckpointBehind();
    }

    @Override
    public void scan(TokenRange range, @Nullable Key afterKey, int maxBytes, Callback<Page<KeyedValue>> callback) {
        scanReader.submit(loop, () -> records.scanRecords(range, afterKey, maxBytes, selectValueThreads()), callback);
    }

    @Override
    public void scanHeaders(
            TokenRange range, @Nullable Key afterKey, int maxCount, Callback<Page<RecordHeader>> callback) {
        scanReader.submit(
                loop, () -> records.scan(ScanKind.selectHeaders(maxCount), range, afterKey, maxCount), callback);
    }

    @Override
    public void scanKeys(TokenRange range, int maxWeight, Callback<Page<RecordHeader>> callback) {
        scanReader.submit(loop, () -> records.scan(ScanKind.KEYS, range, null, maxWeight), callback);
    }

    @Override
    public void scanPurgeCandidates(
            TokenRange range,
            @Nullable Key afterKey,
            long dueByMillis,
            int maxWeight,
            Callback<Page<RecordHeader>> callback) {
        scanReader.submit(
                loop, () -> backend.purgeScanner().scanCandidates(range, afterKey, dueByMillis, maxWeight), callback);
    }

    @Override
    public void deleteRanges(RangeSet ranges, Completion completion) {
        submit(new Mutation.DeleteRanges(ranges), completion);
    }

    @Override
    public void purge(List<RecordHeader> headers, Completion completion) {
        submitInSlices(List.copyOf(headers), Mutation.Purge::new, completion);
    }

    @Override
    public void reportPurgeBacklog() {
        backend.committer().reportPurgeBacklog();
    }

    @Override
    public ChangeCursor getChangeCursor() {
        return new ChangeCursor(backend.databases().epochs().epochId(), records.getPosition());
    }

    @Override
    public void advanceChangeCursor(Completion completion) {
        deleteRanges(RangeSet.EMPTY, completion);
    }

    @Override
    public void readChanges(
            ChangeCursor cursor, RangeSet ranges, int maxCount, Callback<@Nullable ChangePage> callback) {
        LogEpochHistory epochs = backend.databases().epochs();
        var start = new ChangeCursor(epochs.epochId(), cursor.position());
        if (!epochs.contains(cursor)) {
            loop.execute(() -> callback.onSuccess(null));
        } else if (cursor.position() == records.hot().getDurablePosition() && isUsable()) {
            loop.execute(() -> callback.onSuccess(new ChangePage(List.of(), start, true)));
        } else {
            scanReader.<@Nullable ChangePage>submit(
                    loop, () -> new ChangeReader(records.hot()).readChanges(start, ranges, maxCount), callback);
        }
    }

    @Override
    public void expireLease() {
        backend.health().expireLease();
    }

    @Override
    public long getFreeBytes() {
        return backend.committer().getFreeBytes();
    }

    @Override
    public void setChangeListener(ChangeListener listener) {
        records.hot().setChangeListener(listener);
    }

    @Override
    public void readChangesAt(long[] positions, Callback<@Nullable List<RecordHeader>> callback) {
        scanReader.<@Nullable List<RecordHeader>>submit(
                loop, () -> new ChangeReader(records.hot()).readChangesAt(positions), callback);
    }

    @Override
    public boolean isDiskWritable() {
        return backend.committer().isDiskWritable();
    }

    @Override
    public NavigableMap<String, byte[]> load(String prefix) {
        try {
            return backend.databases().metadata().load(prefix);
        } catch (IOException e) {
            throw new UncheckedIOException(backend.health().reportFailure(e).getMessage(), e);
        }
    }

    @Override
    public void write(MetadataBatch batch, Completion onDurable) {
        submit(new Mutation.WriteMetadata(batch), onDurable);
    }

    /** The threads of a pool inherit the priority of the thread that starts them. */
    private Executor selectValueThreads() {
        return SpareCpuExecutor.hasLowPriority() ? backend.spareCpuValueThreads() : backend.scanValueThreads();
    }

    private boolean isUsable() {
        return backend.health().isReadable();
    }

    /** Splits a bulk mutation, so that the writes of clients wait for one slice at most. Reports the first failure. */
    private <T> void submitInSlices(
            List<T> items, Function<List<T>, Mutation.OfRecords> mutationFactory, Completion completion) {
        List<Exception> failures = new ArrayList<>();
        int itemCount = items.size();
        int start = 0;
        do {
            int end = Math.min(itemCount, start + CommitQueue.MAX_BULK_KEY_COUNT);
            Mutation.OfRecords slice = mutationFactory.apply(items.subList(start, end));
            submit(slice, itemCount > 1 ? slice.getKeyCount() : 0, NO_DEADLINE, failure -> {
                if (failure != null) {
                    failures.add(failure);
                }
                if (end == itemCount) {
                    completion.onComplete(failures.isEmpty() ? null : failures.getFirst());
                }
            });
            start = end;
        } while (start < itemCount);
    }

    private void submit(Mutation mutation, Completion completion) {
        backend.committer().submit(new CommitQueue.Request(mutation, REQUEST_OVERHEAD_BYTES, loop, completion));
    }

    private void submit(Mutation.OfRecords mutation, int bulkKeyCount, long deadlineNanos, Completion completion) {
        long sizeBytes = mutation.getSizeBytes()
                + REQUEST_OVERHEAD_BYTES
                + (long) RECORD_OVERHEAD_BYTES * mutation.getKeyCount();
        backend.committer()
                .submit(new CommitQueue.Request(mutation, sizeBytes, bulkKeyCount, deadlineNanos, loop, completion));
    }

    /** Even a refusal must wait for the session's earlier mutations. */
    private void refuseWrite(Completion completion) {
        writeAll(List.of(), _ -> completion.onComplete(StorageException.createQueueFullError()));
    }
}
