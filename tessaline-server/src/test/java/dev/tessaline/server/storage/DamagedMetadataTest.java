package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.server.storage.directory.Directories;
import dev.tessaline.server.storage.directory.DirectoryMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damage to acknowledged metadata is reported, and costs no record. */
class DamagedMetadataTest {
    private static final List<KeyedValue> RECORDS = TestStore.createRecords(0, 20, 100);

    @TempDir
    Path directory;

    private Path metadataDirectory;

    @BeforeEach
    void writeRecords() throws IOException {
        metadataDirectory = directory.resolve("metadata");
        try (var store = new TestStore(directory)) {
            store.writeMetadata("node/id", 1);
            store.writeAll(RECORDS);
        }
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "TRUNCATED")
    void reportsDamageBeforeTheLastWriteAfterACrash(Tear damage) throws IOException {
        try (var store = new TestStore(directory)) {
            Path log = TestFiles.findLargestFile(metadataDirectory, ".log");
            int start = (int) Files.size(log);
            store.writeMetadata("node/damaged", 1);
            int end = (int) Files.size(log);
            store.writeMetadata("node/last", 1);
            damage.applyTo(log, start, end, new SplittableRandom(1));
        }
        Files.write(directory.resolve("MARKER"), DirectoryMarker.EMPTY.encode());
        assertRecordsAreSalvaged("node/id");
    }

    @Test
    void reportsDamageToALastWriteThatIsKnownToBeDurable() throws IOException {
        Path log = TestFiles.findLargestFile(metadataDirectory, ".log");
        TestFiles.invertByte(log, Files.size(log) - 1);
        assertRecordsAreSalvaged();
    }

    /** The flush has deleted the older write-ahead log, while the newer one still has the latest position. */
    @Test
    void reportsTheLossOfAFlushFromTheManifest() throws IOException {
        try (var store = new TestStore(directory)) {
            Path log = TestFiles.findLargestFile(metadataDirectory, ".log");
            for (int index = 0; Files.exists(log); index++) {
                store.writeMetadata("filler/" + index + "x".repeat(index < 12 ? 100_000 : 0), 1);
            }
        }
        Path manifest = TestFiles.findManifest(metadataDirectory);
        TestFiles.invertByte(manifest, Files.size(manifest) - 50);
        assertRecordsAreSalvaged();
    }

    @Test
    void reportsADamagedTableFile() throws IOException {
        new TestStore(directory).close();
        TestFiles.invertByte(TestFiles.findLargestFile(metadataDirectory, ".sst"), 10);
        assertRecordsAreSalvaged();
    }

    @Test
    void reportsMissingMetadata() throws IOException {
        Directories.deleteRecursively(metadataDirectory);
        assertRecordsAreSalvaged();
    }

    @Test
    void quarantinesRecordsThatAreDamagedToo() throws IOException {
        Files.delete(TestFiles.findManifest(metadataDirectory));
        Files.delete(TestFiles.findManifest(directory.resolve("records/tables")));
        try (var store = new TestStore(directory)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.CORRUPT);
            assertThat(store.engine.getInspection().salvagedRanges()).isEqualTo(RangeSet.EMPTY);
        }
        assertThat(directory.resolve("damaged/records")).isNotEmptyDirectory();
    }

    private void assertRecordsAreSalvaged(String... expectedKeys) throws IOException {
        // The second opening shows that the condition persists until it is acknowledged.
        for (int opening = 0; opening < 2; opening++) {
            try (var store = new TestStore(directory)) {
                assertThat(store.getCondition()).isEqualTo(DiskCondition.CORRUPT);
                assertThat(store.metadata.load("node/").keySet()).containsExactly(expectedKeys);
                assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(RECORDS);
                RangeSet ranges = store.engine.getInspection().salvagedRanges();
                assertThat(RECORDS)
                        .allMatch(record -> ranges.contains(record.key().getToken()));
                assertThat(ranges.getRingFraction()).isLessThan(0.01);
            }
        }
    }
}
