package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.server.storage.directory.Directories;
import dev.tessaline.server.storage.directory.DirectoryMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tears the last write to each file that storage appends to. {@code -DtearSeedCount=N} runs more seeds of each shape. */
@Tag("slow")
class TornWriteTest {
    private static final int SEED_COUNT = Integer.getInteger("tearSeedCount", 3);
    private static final List<KeyedValue> RECORDS = TestStore.createRecords(0, 20, 3000);
    private static final List<KeyedValue> TORN_RECORDS = TestStore.createRecords(10_000, 4, 3000);

    @TempDir
    Path directory;

    @TempDir
    Path copies;

    /** The last record spans three blocks of the write-ahead log. */
    @ParameterizedTest
    @EnumSource
    void dropsTornMetadataWrite(Tear tear) throws IOException {
        try (TestStore store = createStore()) {
            Path log = TestFiles.findLargestFile(directory.resolve("metadata"), ".log");
            int start = getSizeBytes(log);
            var batch = new MetadataBatch();
            batch.put(
                    "node/torn",
                    writer -> writer.writeBytes(TestStore.createValue(1, 70_000).value()));
            TestStore.mutate(done -> store.metadata.write(batch, done));

            checkTears(tear, log, start, getSizeBytes(log), TornWriteTest::assertInitialContents);
        }
    }

    /** Only RocksDB's background jobs append to this file, so the torn write repeats its earlier records. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = ".*_START")
    void dropsTornWriteToMetadataManifest(Tear tear) throws IOException {
        createStore().close();
        Path manifest = TestFiles.findManifest(directory.resolve("metadata"));
        int start = getSizeBytes(manifest);
        Files.write(manifest, Files.readAllBytes(manifest), StandardOpenOption.APPEND);

        checkTears(tear, manifest, start, 2 * start, TornWriteTest::assertInitialContents);
    }

    @ParameterizedTest
    @EnumSource
    void dropsTornWriteToTablesManifest(Tear tear) throws IOException {
        try (TestStore store = createStore()) {
            Path manifest = TestFiles.findManifest(directory.resolve("records/tables"));
            int start = getSizeBytes(manifest);
            byte[] durableSize = Files.readAllBytes(manifest.resolveSibling("SYNCED"));
            store.loadRecords(
                    TokenRange.ALL,
                    TestStore.createRecords(10_000, 4, 5000).stream()
                            .sorted(Comparator.comparing(KeyedValue::key))
                            .toList());
            Files.write(manifest.resolveSibling("SYNCED"), durableSize);

            checkTears(tear, manifest, start, getSizeBytes(manifest), TornWriteTest::assertInitialContents);
        }
    }

    @ParameterizedTest
    @EnumSource
    void dropsTornFrame(Tear tear) throws IOException {
        try (TestStore store = createStore()) {
            checkTearsOfNextFrame(
                    tear, store, (int) store.session.getChangeCursor().position());
        }
    }

    @ParameterizedTest
    @EnumSource
    void dropsTornFirstFrame(Tear tear) throws IOException {
        try (var store = new TestStore(directory)) {
            checkTearsOfNextFrame(tear, store, 0);
        }
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "TRUNCATED")
    void dropsTornFirstFrameOfSecondLap(Tear tear) throws IOException {
        try (var store = new TestStore(directory)) {
            // The end of a lap skips several megabytes of positions.
            for (int index = 0;
                    store.session.getChangeCursor().position() < 2 * TestStore.SMALL.getLogBytes();
                    index += 5) {
                store.writeAll(TestStore.createRecords(index, 5, 3000));
            }
            checkTearsOfNextFrame(tear, store, 0);
        }
    }

    private void checkTearsOfNextFrame(Tear tear, TestStore store, int offset) throws IOException {
        List<KeyedValue> acknowledged = store.scanAll();
        long position = store.session.getChangeCursor().position();
        store.writeAll(TORN_RECORDS);
        int frameBytes = (int) (store.session.getChangeCursor().position() - position);
        store.close();
        checkTears(
                tear,
                directory.resolve("records/ring.log"),
                offset,
                offset + frameBytes,
                reopened -> assertThat(reopened.scanAll()).isEqualTo(acknowledged));
    }

    /** For each seed, tears a copy of {@code file} between two offsets, and opens the copied directory twice. */
    private void checkTears(Tear tear, Path file, int start, int end, Consumer<TestStore> assertion)
            throws IOException {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Path copy = copies.resolve("seed-" + seed);
            TestFiles.copyDirectory(directory, copy);
            Files.write(copy.resolve("MARKER"), DirectoryMarker.EMPTY.encode());
            tear.applyTo(copy.resolve(directory.relativize(file)), start, end, new SplittableRandom(seed));
            for (int opening = 0; opening < 2; opening++) {
                try (var store = new TestStore(copy)) {
                    assertThat(store.getCondition()).as("seed %d", seed).isEqualTo(DiskCondition.INTACT);
                    assertThat(store).as("seed %d", seed).satisfies(assertion);
                }
            }
            Directories.deleteRecursively(copy);
        }
    }

    private TestStore createStore() throws IOException {
        var store = new TestStore(directory);
        store.writeAll(RECORDS);
        store.writeMetadata("node/id", 1);
        return store;
    }

    private static void assertInitialContents(TestStore store) {
        assertThat(store.scanAll()).containsAll(RECORDS);
        assertThat(store.metadata.load("node/")).containsOnlyKeys("node/id");
    }

    private static int getSizeBytes(Path file) throws IOException {
        return Math.toIntExact(Files.size(file));
    }
}
