package dev.tessaline.server.storage;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.ChangePage;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordLoader;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.cold.Lookup;
import dev.tessaline.server.storage.cold.ScanKind;
import dev.tessaline.server.storage.format.KeyState;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One event loop's access to storage. No method but {@link #load} blocks. Confined to that loop. */
final class StorageSession implements RecordStore, MetadataStore {
    /** The components that all sessions share. */
    record Backend(
            Databases databases,
            StorageHealth health,
            Committer committer,
            TableLoaders loaders,
            BackgroundReader pointReader,
            BackgroundReader scanReader) {}

    /** An estimate of the heap that a queued request and its callback hold beyond the key and value. */
    private static final int REQUEST_OVERHEAD_BYTES = 256;

    private final Executor loop;
    private final Backend backend;
    private final RecordDatabase records;

    StorageSession(EventLoop loop, Backend backend) {
        this.loop = loop;
        this.backend = backend;
        this.records = backend.databases().records();
    }

    @Override
    public void read(Key key, Callback<@Nullable VersionedValue> callback) {
        Lookup<VersionedValue> lookup = isUsable() ? records.tryRead(key) : null;
        if (lookup != null) {
            callback.onSuccess(lookup.result());
        } else {
            backend.pointReader().<@Nullable VersionedValue>submit(loop, () -> records.read(key), callback);
        }
    }

    @Override
    public void readHeader(Key key, Callback<@Nullable RecordHeader> callback) {
        KeyState state = isUsable() ? records.tryReadState(key) : null;
        if (state != null) {
            callback.onSuccess(state.header());
        } else {
            backend.pointReader()
                    .<@Nullable RecordHeader>submit(
                            loop, () -> records.readState(key).header(), callback);
        }
    }

    @Override
    public void write(Key key, VersionedValue value, Completion completion) {
        if (backend.committer().isFull()) {
            loop.execute(() -> completion.onComplete(createQueueFullError()));
        } else {
            var record = new KeyedValue(key, value);
            submit(new Mutation.Merge(List.of(record)), record.getSizeBytes(), completion);
        }
    }

    @Override
    public void writeAll(List<KeyedValue> values, Completion completion) {
        if (!values.isEmpty() && backend.committer().isFull()) {
            // Even a refusal must wait for the session's earlier mutations.
            writeAll(List.of(), _ -> completion.onComplete(createQueueFullError()));
        } else {
            submitInSlices(new Mutation.Merge(List.copyOf(values)), completion);
        }
    }

    @Override
    public RecordLoader openLoader(TokenRange range) {
        return backend.loaders().openLoader(this, loop);
    }

    @Override
    public boolean isBacklogged() {
        return backend.committer().isCheckpointBehind();
    }

    @Override
    public void scan(TokenRange range, @Nullable Key afterKey, int maxBytes, Callback<Page<KeyedValue>> callback) {
        backend.scanReader().submit(loop, () -> records.scan(ScanKind.RECORDS, range, afterKey, maxBytes), callback);
    }

    @Override
    public void scanHeaders(
            TokenRange range, @Nullable Key afterKey, int maxCount, Callback<Page<RecordHeader>> callback) {
        backend.scanReader().submit(loop, () -> records.scan(ScanKind.HEADERS, range, afterKey, maxCount), callback);
    }

    @Override
    public void scanKeys(TokenRange range, int maxWeight, Callback<Page<RecordHeader>> callback) {
        backend.scanReader().submit(loop, () -> records.scan(ScanKind.KEYS, range, null, maxWeight), callback);
    }

    @Override
    public void scanPurgeCandidates(
            TokenRange range, @Nullable Key afterKey, int maxCount, Callback<Page<RecordHeader>> callback) {
        backend.scanReader()
                .submit(loop, () -> records.scan(ScanKind.PURGE_CANDIDATES, range, afterKey, maxCount), callback);
    }

    @Override
    public void deleteRanges(RangeSet ranges, Completion completion) {
        submit(new Mutation.DeleteRanges(ranges), 0, completion);
    }

    @Override
    public void purge(List<RecordHeader> headers, Completion completion) {
        submitInSlices(new Mutation.Purge(List.copyOf(headers)), completion);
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
        EpochHistory epochs = backend.databases().epochs();
        var start = new ChangeCursor(epochs.epochId(), cursor.position());
        if (!epochs.contains(cursor)) {
            loop.execute(() -> callback.onSuccess(null));
        } else if (cursor.position() == records.hot().getDurablePosition()) {
            loop.execute(() -> callback.onSuccess(new ChangePage(List.of(), start, true)));
        } else {
            backend.scanReader()
                    .<@Nullable ChangePage>submit(
                            loop, () -> records.hot().readChanges(start, ranges, maxCount), callback);
        }
    }

    @Override
    public long getFreeBytes() {
        return backend.committer().getFreeBytes();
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
        submit(new Mutation.WriteMetadata(batch), 0, onDurable);
    }

    private boolean isUsable() {
        return backend.health().getPermanentFailure() == null;
    }

    /** Splits a bulk mutation, so that the writes of clients wait for one slice at most. Reports the first failure. */
    private void submitInSlices(Mutation.OfRecords mutation, Completion completion) {
        List<Exception> failures = new ArrayList<>();
        int start = 0;
        do {
            int end = Math.min(mutation.getKeyCount(), start + CommitQueue.MAX_BULK_KEY_COUNT);
            Mutation.OfRecords slice = mutation.slice(start, end);
            submit(slice, slice.getSizeBytes(), failure -> {
                if (failure != null) {
                    failures.add(failure);
                }
                if (end == mutation.getKeyCount()) {
                    completion.onComplete(failures.isEmpty() ? null : failures.getFirst());
                }
            });
            start = end;
        } while (start < mutation.getKeyCount());
    }

    private void submit(Mutation mutation, long sizeBytes, Completion completion) {
        backend.committer()
                .submit(new CommitQueue.Request(mutation, sizeBytes + REQUEST_OVERHEAD_BYTES, loop, completion));
    }

    private static StorageException createQueueFullError() {
        return new StorageException("the write queue is full: the disk is slower than the incoming writes");
    }
}
