package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.PackedRecords;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares the engine with {@link StoreModel} while a small log wraps, across restarts, changes of the memory setting and
 * torn writes. {@code -Dtessaline.storage.seeds=N} runs more seeds.
 */
class StorageModelTest {
    private static final int STEP_COUNT = 100;
    private static final int SECTOR_BYTES = 512;

    @TempDir
    Path directory;

    private final List<RecordHeader> changes = new ArrayList<>();
    private StorageSettings settings = TestStore.SMALL;
    private RandomGenerator random;
    private StoreModel model;
    private TestStore store;
    private ChangeCursor cursor;
    private boolean withPromises;
    private boolean withOverwrites;

    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("tessaline.storage.seeds", 3));
    }

    @AfterEach
    void closeStore() throws IOException {
        store.close();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getSeeds")
    @Tag("slow")
    void matchesTheModel(long seed) throws IOException {
        runSteps(seed, false);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getSeeds")
    @Tag("slow")
    void matchesTheModelWhileTheLogChangesItsSize(long seed) throws IOException {
        runSteps(seed, true);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getSeeds")
    void matchesTheModelWithPromises(long seed) throws IOException {
        withPromises = true;
        runSteps(seed, true);
    }

    /** Between the steps, one key is overwritten until the laps are short, and then other keys make the tail skip. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getSeeds")
    @Tag("slow")
    void matchesTheModelWithShortLaps(long seed) throws IOException {
        withPromises = true;
        settings = new StorageSettings(4 * StorageSettings.MIN_MEMORY_BYTES, 0);
        withOverwrites = true;
        runSteps(seed, true);
    }

    /** The headers of the larger log exceed the smaller memory, so the last opening copies the log without indexing it. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("getSeeds")
    @Tag("slow")
    void matchesTheModelWithPromisesAfterTheMemoryShrinks(long seed) throws IOException {
        random = new SplittableRandom(seed);
        model = new StoreModel(seed, true);
        store = new TestStore(directory, settings);
        for (StorageSettings nextSettings : List.of(new StorageSettings(16 << 20), TestStore.SMALL)) {
            for (int step = 0; step < 2 * STEP_COUNT; step++) {
                applyMutations();
            }
            restart(nextSettings);
            assertThat(store.scanAll()).isEqualTo(model.scan(TokenRange.ALL));
            checkScans();
        }
    }

    private void runSteps(long seed, boolean resizableLog) throws IOException {
        random = new SplittableRandom(seed);
        model = new StoreModel((random.nextLong() << 1) + seed % 2, withPromises);
        store = new TestStore(directory, settings);
        cursor = store.session.getChangeCursor();
        if (resizableLog) {
            store.activateLatestFormat();
        }
        for (int step = 0; step < STEP_COUNT; step++) {
            switch (random.nextInt(40)) {
                case 0 ->
                    restart(new StorageSettings(
                            (withOverwrites ? 4 : 1) * StorageSettings.MIN_MEMORY_BYTES + random.nextInt(200_000),
                            settings.shortLapBytes()));
                case 1 -> restart(settings);
                case 2, 3, 4 -> crashDuringWrite();
                default -> applyMutations();
            }
            checkReads();
            checkScans();
            checkChangeLog();
            if (step % 10 == 0) {
                loadDuringWrites();
            }
            if (withOverwrites && step % 20 == 0) {
                overwriteKeys(step);
            }
        }
        assertThat(store.scanAll()).isEqualTo(model.scan(TokenRange.ALL));
    }

    private void applyMutations() {
        List<CompletableFuture<Object>> results = new ArrayList<>();
        List<Runnable> checks = new ArrayList<>();
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            Mutation mutation = model.createMutation();
            if (mutation instanceof Mutation.Merge(PackedRecords records)) {
                BitSet unchanged = model.findUnchangedRecords(records.toList());
                checks.add(
                        () -> assertThat(IntStream.range(0, records.getCount()).filter(records::isStoredUnchanged))
                                .allMatch(unchanged::get));
            }
            changes.addAll(model.apply(mutation));
            results.add(TestStore.start(done -> StoreModel.submit(store.session, mutation, done)));
        }
        results.forEach(CompletableFuture::join);
        checks.forEach(Runnable::run);
    }

    /** The values are large, because the log would grow for small ones instead of dropping the live entries of the other steps. */
    private void overwriteKeys(int step) {
        int writeCount = 2000;
        int batchSize = 4;
        int overwriteCount = writeCount - random.nextInt(150, 350);
        for (int start = 0; start < writeCount; start += batchSize) {
            List<KeyedValue> records = IntStream.range(start, start + batchSize)
                    .mapToObj(index -> new KeyedValue(
                            Key.of("overwritten:" + Math.max(0, index - overwriteCount)),
                            TestStore.createValue((long) writeCount * step + index + 1, 5000)))
                    .toList();
            store.writeAll(records);
            model.apply(new Mutation.Merge(records));
        }
        cursor = store.session.getChangeCursor();
    }

    private void loadDuringWrites() {
        List<KeyedValue> loaded = model.createSortedRecords(100);
        // Two values of one version merge in either order, so the writes get a write id of their own.
        List<KeyedValue> written = loaded.stream()
                .filter(_ -> random.nextInt(4) == 0)
                .map(record -> new KeyedValue(
                        record.key(),
                        new VersionedValue(
                                new Version(
                                        record.value().version().timestampMicros(),
                                        WriteKind.PLAIN.createWriteId(0) + 4L * random.nextInt(2)),
                                new byte[10],
                                VersionedValue.NO_EXPIRY)))
                .map(record -> withPromises && random.nextBoolean()
                        ? new KeyedValue(record.key(), model.createPrepare())
                        : record)
                .toList();
        store.loadRecords(TokenRange.ALL, loaded, () -> store.writeAll(written));
        model.apply(new Mutation.Merge(loaded));
        model.apply(new Mutation.Merge(written));
        cursor = store.session.getChangeCursor();
    }

    private void restart(StorageSettings newSettings) throws IOException {
        long position = store.engine.getDurablePosition();
        store.close();
        settings = newSettings;
        store = new TestStore(directory, settings);
        assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
        assertThat(store.engine.getDurablePosition()).isEqualTo(position);
    }

    /** Writes one more frame, and then restores the old contents of some of its sectors. */
    private void crashDuringWrite() throws IOException {
        store.close();
        Path logFile = directory.resolve("records/ring.log");
        byte[] before = Files.readAllBytes(logFile);
        VersionedValue value = TestStore.createValue(random.nextLong(1L << 40, 1L << 50), random.nextInt(16, 20_000));
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, settings)) {
            TestStore.appendRecord(
                    new LogWriter(records, files, Runnable::run, Runnable::run), model.chooseKey(random), value);
        }
        byte[] after = Files.readAllBytes(logFile);
        byte[] old = Arrays.copyOf(before, after.length);
        int lostOffset = TestFiles.findOffset(logFile, value.value()) + random.nextInt(value.getValueLength() - 8);
        for (int offset = 0; offset < after.length; offset += SECTOR_BYTES) {
            if (random.nextBoolean() || (offset < lostOffset + 8 && lostOffset < offset + SECTOR_BYTES)) {
                System.arraycopy(old, offset, after, offset, SECTOR_BYTES);
            }
        }
        Files.write(logFile, after);
        restart(settings);
    }

    private void checkReads() {
        for (int count = 0; count < 20; count++) {
            Key key = model.chooseKey(random);
            VersionedValue expected = model.read(key);
            assertThat(store.read(key)).isEqualTo(expected);
            assertThat(store.readHeader(key))
                    .isEqualTo(expected == null ? null : new KeyedValue(key, expected).getHeader());
        }
    }

    private void checkScans() {
        TokenRange range = model.chooseRange();
        List<KeyedValue> expected = model.scan(range);
        List<RecordHeader> headers =
                expected.stream().map(KeyedValue::getHeader).toList();
        assertThat(store.scan(range, random.nextInt(5_000, 100_000))).isEqualTo(expected);
        assertThat(store.scanHeaders(range, random.nextInt(1, 300))).isEqualTo(headers);
        assertThat(store.scanPurgeCandidates(range, random.nextInt(1, 100)))
                .isEqualTo(headers.stream()
                        .filter(header -> header.hasOpenPromise()
                                || ((header.tombstone() || header.expiresAtMillis() != VersionedValue.NO_EXPIRY)
                                        && !header.isPermanentTombstone()))
                        .toList());
    }

    /** One step writes less than the log retains, so the cursor is always reachable. */
    private void checkChangeLog() {
        RangeSet ranges = RangeSet.of(model.chooseRange());
        assertThat(store.readChanges(cursor, ranges, random.nextInt(1, 100)))
                .isEqualTo(changes.stream()
                        .filter(change -> ranges.contains(change.key().getToken()))
                        .toList());
        assertThat(store.readChanges(new ChangeCursor(cursor.epochId(), cursor.position() + 8), ranges, 1))
                .isNull();
        cursor = store.session.getChangeCursor();
        changes.clear();
    }
}
