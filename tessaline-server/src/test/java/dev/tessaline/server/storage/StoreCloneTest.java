package dev.tessaline.server.storage;

import static dev.tessaline.server.storage.TestStore.createRecords;
import static dev.tessaline.server.storage.TestStore.createValue;
import static dev.tessaline.server.storage.TestStore.mutate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.core.store.StoreFiles;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.Checkpoint;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies one storage engine to another through {@link StoreFiles}. */
class StoreCloneTest {
    private static final RangeSet UPPER_HALF = RangeSet.of(new TokenRange(0, Long.MAX_VALUE));
    private static final long HIGH_TIMESTAMP = 1L << 50;

    @TempDir
    Path directory;

    private TestStore source;
    private TestStore receiver;

    @BeforeEach
    void openStores() throws IOException {
        source = new TestStore(directory.resolve("source"));
        receiver = new TestStore(directory.resolve("receiver"));
    }

    @AfterEach
    void closeStores() throws IOException {
        source.close();
        receiver.close();
    }

    @Test
    void theCloneHasTheRequestedRangesOfTheTablesAndTheLog() throws IOException {
        List<KeyedValue> small = createRecords(0, 300, 100);
        List<KeyedValue> large = createRecords(300, 40, 6000);
        source.writeAll(small);
        source.writeAll(large);
        emptySourceLog(TestStore.SMALL);
        source.writeAll(createRecords(1000, 100, 100));
        for (int index = 0; index < 10; index++) {
            source.write(large.get(index).key(), createValue(HIGH_TIMESTAMP, 10));
            source.write(small.get(index).key(), createValue(HIGH_TIMESTAMP, 6000));
            source.write(small.get(10 + index).key(), VersionedValue.createPlaceholder(new Version(HIGH_TIMESTAMP, 1)));
        }
        List<KeyedValue> expected = source.scanAll().stream()
                .filter(record -> UPPER_HALF.contains(record.key().getToken()))
                .toList();

        cloneRanges(UPPER_HALF);

        assertThat(receiver.scanAll()).isEqualTo(expected);
        reopenReceiver();
        assertThat(receiver.scanAll()).isEqualTo(expected);
    }

    @Test
    void aPurgeOrAnErasureThatIsOnlyInTheLogRemovesTheRowOfTheTables() throws IOException {
        List<KeyedValue> records = createRecords(0, 100, 100);
        source.writeAll(records);
        emptySourceLog(TestStore.SMALL);
        List<KeyedValue> tombstones = records.stream()
                .map(record ->
                        new KeyedValue(record.key(), VersionedValue.createTombstone(new Version(HIGH_TIMESTAMP, 1))))
                .filter(record -> !UPPER_HALF.contains(record.key().getToken()))
                .toList();
        source.writeAll(tombstones);
        mutate(completion -> source.session.purge(
                tombstones.stream().map(KeyedValue::getHeader).toList(), completion));
        mutate(completion -> source.session.deleteRanges(UPPER_HALF, completion));

        cloneRanges(RangeSet.ALL);

        records.forEach(record -> assertThat(receiver.read(record.key())).isNull());
    }

    @Test
    void aLaterWriteKeepsTheNewerVersionAndThePromiseOfAClonedRow() throws IOException {
        Key newerKey = Key.of("newer");
        Key promisedKey = Key.of("promised");
        var promise = new Version(2 * HIGH_TIMESTAMP, 1);
        source.write(newerKey, createValue(HIGH_TIMESTAMP, 10));
        source.write(promisedKey, VersionedValue.createPlaceholder(promise));
        emptySourceLog(TestStore.SMALL);
        cloneRanges(RangeSet.ALL);

        receiver.write(newerKey, createValue(HIGH_TIMESTAMP - 1, 10));
        assertThat(receiver.read(newerKey)).isEqualTo(createValue(HIGH_TIMESTAMP, 10));
        reopenReceiver();
        receiver.write(newerKey, createValue(HIGH_TIMESTAMP - 2, 10));
        receiver.write(promisedKey, createValue(HIGH_TIMESTAMP + 1, 10));

        assertThat(receiver.read(newerKey)).isEqualTo(createValue(HIGH_TIMESTAMP, 10));
        assertThat(Objects.requireNonNull(receiver.read(promisedKey))
                        .extension()
                        .promise())
                .isEqualTo(promise);
    }

    @Test
    void onlyAnEmptyStoreTakesAClone() throws IOException {
        List<KeyedValue> records = createRecords(0, 10, 100);
        source.writeAll(records);
        receiver.writeAll(createRecords(100, 1, 100));
        assertThatThrownBy(() -> cloneRanges(RangeSet.ALL)).hasMessageContaining("needs an empty store");
        receiver.wrapLog();
        assertThatThrownBy(() -> cloneRanges(RangeSet.ALL)).hasMessageContaining("needs an empty store");

        mutate(completion -> receiver.session.deleteRanges(RangeSet.ALL, completion));
        cloneRanges(RangeSet.ALL);

        // The erasure is still in the log, and must not be applied again.
        reopenReceiver();
        assertThat(receiver.scanAll()).containsExactlyInAnyOrderElementsOf(records);
    }

    @Test
    void anOpeningCompletesAnInterruptedReplacementOfTheTables() throws IOException {
        source.writeAll(createRecords(0, 100, 100));
        cloneRanges(RangeSet.ALL);
        receiver.close();
        Path tables = directory.resolve("receiver/records/tables");
        List<Path> files = listFiles(tables);
        Path replacement = Files.createDirectory(tables.resolve("REPLACEMENT"));
        for (Path file : files) {
            Files.move(file, replacement.resolve(file.getFileName()));
        }
        Files.writeString(tables.resolve("CURRENT"), "MANIFEST-000001\n");

        reopenReceiver();

        assertThat(receiver.scanAll()).isEqualTo(source.scanAll());
    }

    @Test
    @Tag("slow")
    void aChangeOfAnyByteOrOfTheSizeFailsTheVerification() throws IOException {
        source.writeAll(createRecords(0, 20, 10));
        source.writeAll(
                List.of(new KeyedValue(Key.of("large"), new VersionedValue(new Version(1, 1), new byte[5000], 0))));
        emptySourceLog(TestStore.SMALL);
        source.writeAll(createRecords(20, 3, 10));
        List<StoreFile> files = TestStore.query(source.session.getFiles()::createSnapshot);
        List<String> undetectedChanges = new ArrayList<>();

        for (String kind : List.of(".sst", ".blob", ".changes", "MANIFEST")) {
            StoreFile file = files.stream()
                    .filter(candidate -> candidate.name().contains(kind))
                    .max(Comparator.comparingLong(StoreFile::sizeBytes))
                    .orElseThrow();
            byte[] contents = source.readFile(file);
            for (int offset = 0; offset < contents.length; offset++) {
                byte[] changed = contents.clone();
                changed[offset] ^= 0x10;
                if (receiver.stageFile(file, changed)) {
                    undetectedChanges.add("%s of %d bytes at %d".formatted(file.name(), contents.length, offset));
                }
            }
            assertThat(receiver.stageFile(file, Arrays.copyOf(contents, contents.length - 1)))
                    .isFalse();
            assertThat(receiver.stageFile(file, contents)).isTrue();
        }

        assertThat(undetectedChanges).isEmpty();
        assertThat(receiver.corruption).isNotDone();
    }

    /** Each key is rewritten and purged in turn, so only the row of the tables has the timestamp 1. */
    @Test
    @Tag("slow")
    void aSnapshotDuringPurgesRevivesNoRowOfTheTables() throws IOException {
        List<Key> keys = createRecords(0, 50, 0).stream().map(KeyedValue::key).toList();
        keys.forEach(key -> source.write(key, createValue(1, 10)));
        emptySourceLog(new StorageSettings(64 << 20));
        source.writeAll(createRecords(100, 20_000, 500));
        keys.forEach(key -> source.write(key, createValue(2, 10)));
        var stopped = new AtomicBoolean();
        CompletableFuture<?> writer = CompletableFuture.runAsync(() -> {
            for (long timestamp = 3; !stopped.get(); timestamp++) {
                var tombstone = new KeyedValue(
                        keys.get((int) (timestamp % keys.size())),
                        VersionedValue.createTombstone(new Version(timestamp, 1)));
                source.writeAll(List.of(tombstone));
                mutate(completion -> source.session.purge(List.of(tombstone.getHeader()), completion));
            }
        });

        for (int round = 0; round < 5; round++) {
            cloneRanges(RangeSet.ALL);
            keys.forEach(key -> assertThat(receiver.read(key)).isNotEqualTo(createValue(1, 10)));
            mutate(completion -> receiver.session.deleteRanges(RangeSet.ALL, completion));
        }
        stopped.set(true);
        writer.join();
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".blob"})
    void aSourceThatVerifiesACorruptFileLosesOnlyTheDamagedRecords(String suffix) throws IOException {
        source.writeAll(createRecords(0, 2000, 100));
        source.writeAll(createRecords(2000, 100, 6000));
        emptySourceLog(TestStore.SMALL);
        List<KeyedValue> records = source.scanAll();
        StoreFiles files = source.session.getFiles();
        StoreFile file = TestStore.<List<StoreFile>>query(files::listTableFiles).stream()
                .filter(candidate -> candidate.name().endsWith(suffix))
                .max(Comparator.comparingLong(StoreFile::sizeBytes))
                .orElseThrow();
        mutate(completion -> files.verifyTableFile(file, completion));
        assertThat(source.corruption).isNotDone();

        // Damage on the disk leaves the modification time unchanged.
        Path path = directory.resolve("source/records/tables").resolve(file.name());
        FileTime modificationTime = Files.getLastModifiedTime(path);
        byte[] contents = Files.readAllBytes(path);
        contents[contents.length / 3] ^= 0x10;
        Files.setLastModifiedTime(Files.write(path, contents, StandardOpenOption.WRITE), modificationTime);

        assertThatThrownBy(() -> mutate(completion -> files.verifyTableFile(file, completion)))
                .hasMessageContaining(file.name());
        assertThat(source.corruption).isDone();
        source.close();
        source = new TestStore(directory.resolve("source"));
        assertThat(source.scanAll()).isSubsetOf(records).hasSizeBetween(records.size() / 2, records.size() - 1);
    }

    private void cloneRanges(RangeSet ranges) {
        List<StoreFile> files = TestStore.query(source.session.getFiles()::createSnapshot);
        files.forEach(file -> assertThat(receiver.stageFile(file, source.readFile(file)))
                .as("%s is valid", file)
                .isTrue());
        mutate(completion -> receiver.session.getFiles().installSnapshot(files, ranges, completion));
    }

    /** Moves all records of the source to its tables, and opens it again with {@code settings}. */
    private void emptySourceLog(StorageSettings settings) throws IOException {
        source.close();
        try (DataDirectory data = DataDirectory.open(directory.resolve("source"));
                RecordDatabase records = RecordDatabase.open(data, TestStore.SMALL)) {
            new Checkpoint(records).advanceTo(records.getPosition());
        }
        source = new TestStore(directory.resolve("source"), settings);
    }

    private void reopenReceiver() throws IOException {
        receiver.close();
        receiver = new TestStore(directory.resolve("receiver"));
        assertThat(receiver.getCondition()).isEqualTo(DiskCondition.INTACT);
    }

    private static List<Path> listFiles(Path parent) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            return files.toList();
        }
    }
}
