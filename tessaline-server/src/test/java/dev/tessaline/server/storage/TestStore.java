package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Clock;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.runtime.Metrics;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.ChangePage;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.MetadataStore;
import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordLoader;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.core.store.StoreFiles;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DiskLease;
import dev.tessaline.server.storage.directory.DiskProof;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A storage engine with blocking methods. Callbacks run on the engine's threads. */
final class TestStore implements Closeable {
    static final StorageSettings SMALL = new StorageSettings(StorageSettings.MIN_MEMORY_BYTES);

    private static final long TIMEOUT_SECONDS = 60;

    final CompletableFuture<CorruptionException> corruption = new CompletableFuture<>();
    final StorageEngine engine;
    final RecordStore session;
    final MetadataStore metadata;

    TestStore(Path directory) throws IOException {
        this(directory, SMALL);
    }

    TestStore(Path directory, StorageSettings settings) throws IOException {
        this(directory, settings, _ -> DiskProof.createUnsaved());
    }

    TestStore(Path directory, StorageSettings settings, Function<Path, DiskProof> proofOpener) throws IOException {
        this(directory, settings, proofOpener, DiskLease.SYSTEM_CLOCK);
    }

    TestStore(Path directory, StorageSettings settings, Function<Path, DiskProof> proofOpener, Clock leaseClock)
            throws IOException {
        engine = StorageEngine.open(
                directory,
                settings,
                proofOpener,
                Metrics.NONE,
                corruption::complete,
                corruption::completeExceptionally,
                leaseClock);
        EventLoop loop = createLoop(Runnable::run);
        session = engine.openSession(loop);
        metadata = engine.openMetadata(loop);
    }

    static EventLoop createLoop(Executor executor) {
        return new EventLoop() {
            @Override
            public void execute(Runnable task) {
                executor.execute(task);
            }

            @Override
            public Cancellable schedule(Duration delay, Runnable task) {
                throw new UnsupportedOperationException("storage sets no timers on event loops");
            }
        };
    }

    /** Returns a value whose bytes are a function of {@code timestamp}. */
    static VersionedValue createValue(long timestamp, int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        new SplittableRandom(timestamp).nextBytes(bytes);
        return new VersionedValue(new Version(timestamp, 1), bytes, VersionedValue.NO_EXPIRY);
    }

    static List<KeyedValue> createRecords(int firstIndex, int count, int sizeBytes) {
        return IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> new KeyedValue(Key.of("key:" + index), createValue(index + 1, sizeBytes)))
                .toList();
    }

    /** Appends a frame with one entry, without a merge. */
    static void appendRecord(LogWriter writer, Key key, VersionedValue value) throws IOException {
        RecordBuffer record = RecordBuffer.of(key, value);
        writer.append(() -> writer.addEntry(record, record.getValueBytes(), 0, true));
    }

    static CompletableFuture<Object> start(Consumer<Completion> mutation) {
        var result = new CompletableFuture<Object>();
        mutation.accept(failure -> {
            var _ = failure == null ? result.complete(null) : result.completeExceptionally(failure);
        });
        return result.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    static void mutate(Consumer<Completion> mutation) {
        start(mutation).join();
    }

    static <T> T query(Consumer<Callback<T>> read) {
        var result = new CompletableFuture<T>();
        read.accept(Callback.of(result::complete, result::completeExceptionally));
        return result.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }

    /** Asserts that a range with {@code damaged} is reported as lost, and that the store holds exactly the other {@code records}. */
    void assertLossIsLimitedTo(KeyedValue damaged, List<KeyedValue> records) {
        RangeSet lostRanges = engine.getInspection().lostRanges();
        assertThat(lostRanges.contains(damaged.key().getToken())).isTrue();
        assertThat(scanAll())
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(records.stream()
                        .filter(record -> !lostRanges.contains(record.key().getToken()))
                        .toList());
    }

    DiskCondition getCondition() {
        return engine.getInspection().condition();
    }

    void waitUntilWritable(boolean expected) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
        while (metadata.isDiskWritable() != expected) {
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("isDiskWritable must become %s", expected)
                    .isNegative();
            Thread.sleep(50);
        }
    }

    VersionedValue read(Key key) {
        return query(callback -> session.read(key, callback));
    }

    RecordHeader readHeader(Key key) {
        RecordBuffer record = RecordBuffer.of(key, null);
        if (!session.tryRead(record, 0)) {
            mutate(done -> session.read(record, 0, RecordStore.NO_DEADLINE, done));
        }
        return record.toHeader();
    }

    void write(Key key, VersionedValue value) {
        mutate(completion -> submitWrite(key, value, completion));
    }

    void submitWrite(Key key, VersionedValue value, Completion completion) {
        session.write(PackedRecords.of(List.of(new KeyedValue(key, value))), RecordStore.NO_DEADLINE, completion);
    }

    void writeAll(List<KeyedValue> records) {
        mutate(completion -> session.writeAll(records, completion));
    }

    void loadRecords(TokenRange range, List<KeyedValue> records) {
        loadRecords(range, records, () -> {});
    }

    void loadRecords(TokenRange range, List<KeyedValue> records, Runnable beforeCommit) {
        RecordLoader loader = session.openLoader(range);
        try {
            records.stream()
                    .gather(Gatherers.windowFixed(30))
                    .forEach(batch -> mutate(done -> loader.append(batch, done)));
            beforeCommit.run();
            mutate(loader::commit);
        } finally {
            loader.close();
        }
    }

    void writeMetadata(String key, long value) {
        var batch = new MetadataBatch();
        batch.put(key, writer -> writer.writeLong(value));
        mutate(completion -> metadata.write(batch, completion));
    }

    /** Allows the log to grow, and to have short laps. */
    void activateLatestFormat() {
        activateLevel(FeatureLevel.LEVEL_5);
    }

    void activateLevel(FeatureLevel level) {
        var batch = new MetadataBatch();
        batch.setFeatureLevel(level);
        mutate(completion -> metadata.write(batch, completion));
    }

    /** Writes other keys until a checkpoint has passed everything that the log holds now. */
    void wrapLog() {
        ChangeCursor cursor = session.getChangeCursor();
        while (readChanges(cursor, RangeSet.EMPTY, 1) != null) {
            writeAll(createRecords((int) (session.getChangeCursor().position() / 100_000), 1, 100_000));
        }
    }

    byte[] readFile(StoreFile file) {
        var contents = new ByteArrayOutputStream();
        while (contents.size() < file.sizeBytes()) {
            contents.writeBytes(Objects.requireNonNull(TestStore.<byte @Nullable []>query(
                    callback -> session.getFiles().readChunk(file, contents.size(), 50_000, callback))));
        }
        return contents.toByteArray();
    }

    /** Returns the result of the verification. */
    boolean stageFile(StoreFile file, byte[] contents) {
        StoreFiles staging = session.getFiles();
        mutate(completion -> staging.writeChunk(file, 0, contents, completion));
        return TestStore.<Boolean>query(callback -> staging.verifyStagedFile(file, callback));
    }

    List<KeyedValue> scanAll() {
        return scan(TokenRange.ALL, 1 << 20);
    }

    List<KeyedValue> scan(TokenRange range, int pageBytes) {
        return readPages((afterKey, callback) -> session.scan(range, afterKey, pageBytes, callback), KeyedValue::key);
    }

    List<RecordHeader> scanHeaders(TokenRange range, int pageSize) {
        return readPages(
                (afterKey, callback) -> session.scanHeaders(range, afterKey, pageSize, callback), RecordHeader::key);
    }

    List<RecordHeader> scanPurgeCandidates(TokenRange range, int pageSize) {
        return readPages(
                (afterKey, callback) ->
                        session.scanPurgeCandidates(range, afterKey, Long.MAX_VALUE - 1, pageSize, callback),
                RecordHeader::key);
    }

    /** Returns every change after {@code start}, or null if the log does not reach it. */
    List<RecordHeader> readChanges(ChangeCursor start, RangeSet ranges, int pageSize) {
        List<RecordHeader> changes = new ArrayList<>();
        var page = new ChangePage(List.of(), start, false);
        while (!page.complete()) {
            ChangeCursor cursor = page.next();
            page = query(callback -> session.readChanges(cursor, ranges, pageSize, callback));
            if (page == null) {
                return null;
            }
            changes.addAll(page.changes());
        }
        return changes;
    }

    @Override
    public void close() throws IOException {
        engine.close();
    }

    private static <T> List<T> readPages(BiConsumer<Key, Callback<Page<T>>> reader, Function<T, Key> keyGetter) {
        List<T> items = new ArrayList<>();
        while (true) {
            Key afterKey = items.isEmpty() ? null : keyGetter.apply(items.getLast());
            Page<T> page = query(callback -> reader.accept(afterKey, callback));
            items.addAll(page.items());
            if (page.complete()) {
                return items;
            }
            assertThat(page.items()).isNotEmpty();
        }
    }
}
