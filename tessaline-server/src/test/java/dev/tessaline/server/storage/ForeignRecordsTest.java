package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.Directories;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Opens metadata beside records that it does not describe, whose log is long enough to pass the check of positions. */
class ForeignRecordsTest {
    private static final List<KeyedValue> FEW_RECORDS = TestStore.createRecords(0, 2, 100);
    private static final List<KeyedValue> MANY_RECORDS = TestStore.createRecords(100, 20, 100);

    @TempDir
    Path directory;

    private Path data;
    private Path other;

    @BeforeEach
    void resolvePaths() {
        data = directory.resolve("data");
        other = directory.resolve("other");
    }

    @Test
    void refusesTheRecordsOfAnotherNodeAndKeepsBoth() throws IOException {
        writeRecords(data, FEW_RECORDS);
        writeRecords(other, MANY_RECORDS);

        swapPart("records");
        assertOpeningIsRefused(data);
        assertOpeningIsRefused(other);
        assertThatThrownBy(() -> OfflineReader.forEachHeader(data, _ -> {})).hasMessageContaining("does not belong");

        swapPart("records");
        assertIntact(data, FEW_RECORDS);
        assertIntact(other, MANY_RECORDS);
    }

    @Test
    void refusalNamesTheStepThatKeepsTheRecordsOfLostMetadata() throws IOException {
        writeRecords(other, MANY_RECORDS);
        writeRecords(data, List.of());
        swapPart("records");
        assertThatThrownBy(() -> new TestStore(data).close()).hasMessageContaining("move the metadata aside");

        Files.move(data.resolve("metadata"), directory.resolve("former-metadata"));

        try (var store = new TestStore(data)) {
            assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(MANY_RECORDS);
        }
    }

    @Test
    void distrustsButKeepsItsRecordsFromBeforeARebuild() throws IOException {
        writeRecords(data, MANY_RECORDS);
        Files.createDirectories(other.resolve("records"));
        swapPart("records");
        writeRecords(data, FEW_RECORDS);

        swapPart("records");

        assertRecordsAreSalvaged();
    }

    @Test
    void distrustsButKeepsALogOfAnotherHistory() throws IOException {
        writeBoundRecords(data, FEW_RECORDS);
        writeBoundRecords(other, MANY_RECORDS);

        swapPart("records/ring.log");

        assertRecordsAreSalvaged();
    }

    @Test
    @ExpectedToFail(
            value = "a copy of the whole directory keeps the salt, and no frame names its epoch",
            withExceptions = AssertionError.class)
    void distrustsALogThatHasDivergedFromACommonSnapshot() throws IOException {
        writeBoundRecords(data, FEW_RECORDS);
        TestFiles.copyDirectory(data, other);
        writeRecords(data, TestStore.createRecords(50, 2, 100));
        writeRecords(other, MANY_RECORDS);

        swapPart("records/ring.log");

        assertRecordsAreSalvaged();
    }

    @Test
    void distrustsTablesOfAnotherHistory() throws IOException {
        for (Path path : List.of(data, other)) {
            writeBoundRecords(path, List.of());
            try (var store = new TestStore(path)) {
                store.loadRecords(
                        TokenRange.ALL,
                        (path.equals(data) ? FEW_RECORDS : MANY_RECORDS)
                                .stream()
                                        .sorted(Comparator.comparing(KeyedValue::key))
                                        .toList());
            }
        }

        swapPart("records/tables");

        assertRecordsAreSalvaged();
    }

    @Test
    void bindsTheRecordsWithoutARestartOnceTheLevelAllowsIt() throws Exception {
        Path file = data.resolve("records/EPOCHS");
        try (var store = new TestStore(data)) {
            assertThat(file).content().doesNotContain("records");

            store.activateLevel(FeatureLevel.LEVEL_6);

            for (int attempt = 0; attempt < 600 && !Files.readString(file).contains("records"); attempt++) {
                Thread.sleep(50);
            }
            assertThat(file).content().contains("records");
            store.writeAll(FEW_RECORDS);
        }

        assertIntact(data, FEW_RECORDS);
    }

    @Test
    void distrustsRecordsThatHaveDivergedFromACommonSnapshot() throws IOException {
        writeRecords(data, List.of());
        TestFiles.copyDirectory(data, other);
        writeRecords(data, FEW_RECORDS);
        writeRecords(other, MANY_RECORDS);

        swapPart("records");

        assertRecordsAreSalvaged();
    }

    @Test
    void distrustsRecordsThatOnlyAnEarlierReleaseHasOpened() throws IOException {
        writeRecords(data, FEW_RECORDS);
        writeRecords(other, MANY_RECORDS);
        Files.deleteIfExists(other.resolve("records/EPOCHS"));

        swapPart("records");

        assertRecordsAreSalvaged();
    }

    @Test
    void keepsRecordsOfAnEarlierReleaseWhoseLogIsShorterThanTheMetadataKnows() throws IOException {
        writeRecords(data, TestStore.createRecords(200, 2000, 100));
        writeRecords(other, MANY_RECORDS);
        Files.delete(other.resolve("records/EPOCHS"));

        swapPart("records");

        assertRecordsAreSalvaged();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void keepsItsRecordsAfterOpeningsWithoutItsMetadata(int openingCount) throws IOException {
        writeRecords(data, MANY_RECORDS);
        Files.createDirectories(other.resolve("metadata"));
        swapPart("metadata");
        for (int index = 0; index < openingCount; index++) {
            writeRecords(data, FEW_RECORDS);
        }

        swapPart("metadata");

        assertRecordsAreSalvaged();
    }

    @Test
    void distrustsRecordsThatACloneHasContinued() throws IOException {
        writeRecords(data, FEW_RECORDS);
        TestFiles.copyDirectory(data, other);
        writeRecords(other, MANY_RECORDS);

        swapPart("records");

        assertRecordsAreSalvaged();
    }

    @Test
    void writesTheFileOfEpochsAgainIfItIsDeleted() throws Exception {
        writeRecords(data, FEW_RECORDS);
        Path file = data.resolve("records/EPOCHS");
        try (var _ = new TestStore(data)) {
            Files.delete(file);

            for (int attempt = 0; attempt < 600 && Files.notExists(file); attempt++) {
                Thread.sleep(50);
            }
        }

        assertIntact(data, FEW_RECORDS);
    }

    @Test
    void recordsKeepTheirClusterIdThroughOpeningsWithoutMetadata() throws IOException {
        writeRecords(data, FEW_RECORDS);
        writeClusterId(data, -42);
        assertIntact(data, FEW_RECORDS);

        Directories.deleteRecursively(data.resolve("metadata"));

        assertThat(readClusterId(data)).hasValue(-42);
        assertThat(readClusterId(data)).hasValue(-42);
    }

    @Test
    void volumeWithoutRecordsLosesItsClusterIdWithItsMetadata() throws IOException {
        writeRecords(data, List.of());
        writeClusterId(data, 42);
        assertThat(readClusterId(data)).hasValue(42);

        Directories.deleteRecursively(data.resolve("metadata"));

        assertThat(readClusterId(data)).isEmpty();
    }

    /** An opening writes to the records first, and to the metadata next. */
    @Test
    void opensAfterCrashesBetweenTheWritesOfAnOpening() throws IOException {
        writeRecords(data, FEW_RECORDS);
        for (int crashIndex = 0; crashIndex < 2; crashIndex++) {
            Directories.deleteRecursively(other);
            TestFiles.copyDirectory(data, other);
            new TestStore(data).close();
            swapPart("metadata");
        }

        assertIntact(data, FEW_RECORDS);
    }

    /** That release starts an epoch in the metadata alone, as an empty list of earlier epochs and the new id. */
    @Test
    void opensAfterARollbackToAnEarlierRelease() throws IOException {
        writeRecords(data, FEW_RECORDS);
        try (DataDirectory files = DataDirectory.open(data);
                RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL);
                MetadataDatabase metadata = MetadataDatabase.open(files)) {
            var batch = new MetadataBatch();
            batch.put("storage/epochs", writer -> {
                writer.writeList(List.of());
                writer.writeLong(42);
            });
            metadata.writeAtOpening(batch, records);
        }

        assertIntact(data, FEW_RECORDS);
        assertIntact(data, FEW_RECORDS);
    }

    private static void writeBoundRecords(Path path, List<KeyedValue> records) throws IOException {
        try (var store = new TestStore(path)) {
            store.activateLevel(FeatureLevel.LEVEL_6);
        }
        writeRecords(path, records);
    }

    private static void writeRecords(Path path, List<KeyedValue> records) throws IOException {
        try (var store = new TestStore(path)) {
            store.engine.getInspection().acknowledge().run();
            store.writeAll(records);
            store.writeMetadata("node/id", 1);
        }
    }

    private static void writeClusterId(Path path, long clusterId) throws IOException {
        try (var store = new TestStore(path)) {
            store.engine.getInspection().label().writer().accept(clusterId);
        }
    }

    private static OptionalLong readClusterId(Path path) throws IOException {
        try (var store = new TestStore(path)) {
            return store.engine.getInspection().label().clusterId();
        }
    }

    private void swapPart(String name) throws IOException {
        Path temporaryPath = Files.move(data.resolve(name), directory.resolve("swapped"));
        Files.move(other.resolve(name), data.resolve(name));
        Files.move(temporaryPath, other.resolve(name));
    }

    private static void assertOpeningIsRefused(Path path) {
        assertThatThrownBy(() -> new TestStore(path).close()).hasMessageContaining("records does not belong to");
    }

    private static void assertIntact(Path path, List<KeyedValue> expected) throws IOException {
        try (var store = new TestStore(path)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
            assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    private void assertRecordsAreSalvaged() throws IOException {
        try (var store = new TestStore(data)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.CORRUPT);
            assertThat(store.scanAll()).containsAll(MANY_RECORDS);
            assertThat(store.engine.getInspection().salvagedRanges().isEmpty()).isFalse();
            assertThat(store.metadata.load("node/")).containsOnlyKeys("node/id");
        }
    }
}
