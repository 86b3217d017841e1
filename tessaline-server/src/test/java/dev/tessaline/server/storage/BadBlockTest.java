package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.server.storage.clone.BlobFileCheck;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.cold.TableSalvage;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.LostRangesFile;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class BadBlockTest {
    private static final int TOTAL_BYTES = 6_000_000;

    @TempDir
    Path directory;

    private final List<KeyedValue> records = new ArrayList<>();

    /** Without a compaction every table is in level 0. */
    @ParameterizedTest
    @CsvSource({
        ".sst, 500, false, false",
        ".sst, 500, true, false",
        ".sst, 500, true, true",
        ".blob, 5000, false, false",
        ".blob, 5000, false, true",
        ".blob, 5000, true, true"
    })
    void costsOnlyTheRangeOfTheBlock(String suffix, int valueBytes, boolean compacted, boolean exceedsCopyLimit)
            throws IOException {
        writeRecords(valueBytes, compacted);
        damageAndDetect(suffix, 0.5);
        if (exceedsCopyLimit) {
            assertThat(trySalvage(TOTAL_BYTES / 2)).isTrue();
        }

        RangeSet lostRanges = assertOnlyLostRangesAreMissing();
        assertThat(lostRanges.getRingFraction()).isPositive().isLessThan(0.15);
        assertThat(assertOnlyLostRangesAreMissing())
                .as("before the acknowledgement")
                .isEqualTo(lostRanges);

        try (var store = new TestStore(directory)) {
            store.engine.getInspection().acknowledge().run();
            store.writeAll(records.stream()
                    .filter(record -> lostRanges.contains(record.key().getToken()))
                    .toList());
        }
        assertThat(directory.resolve("damaged/DAMAGE")).exists();
        compactTables();
        assertThat(assertOnlyLostRangesAreMissing()).isEqualTo(RangeSet.EMPTY);
    }

    @Test
    void secondBadBlockOfABlobFileCostsOnlyItsOwnRange() throws IOException {
        writeRecords(5000, true);
        damageAndDetect(".blob", 0.3);
        assertThat(trySalvage(TOTAL_BYTES / 2)).isTrue();
        RangeSet firstRanges = assertOnlyLostRangesAreMissing();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.resolve("records/tables"), "*.blob")) {
            for (Path file : files) {
                try (InputStream stream = Files.newInputStream(file)) {
                    BlobFileCheck.verifyFile(file, stream);
                }
            }
        }
        records.removeIf(record -> firstRanges.contains(record.key().getToken()));
        try (var store = new TestStore(directory)) {
            store.engine.getInspection().acknowledge().run();
        }
        damageAndDetect(".blob", 0.7);
        assertThat(trySalvage(TOTAL_BYTES / 2)).isTrue();
        RangeSet secondRanges = assertOnlyLostRangesAreMissing();
        assertThat(secondRanges.isEmpty()).isFalse();
        assertThat(secondRanges.intersect(firstRanges).isEmpty()).isTrue();
    }

    @Test
    void rowsBeyondTheCopyLimitAreLostUpToTheEndOfTheirFile() throws IOException {
        writeRecords(500, true);
        damageAndDetect(".sst", 0.5);
        assertThat(trySalvage(100_000)).isTrue();
        assertThat(assertOnlyLostRangesAreMissing().getRingFraction()).isBetween(0.15, 0.6);
    }

    @Test
    void levelZeroOfTablesBeyondTheCopyLimitIsNotSalvaged() throws IOException {
        writeRecords(500, false);
        damageAndDetect(".sst", 0.5);
        assertThat(trySalvage(100_000)).isFalse();
    }

    @Test
    void damagedListOfLostRangesMeansAllRanges() throws IOException {
        writeRecords(500, true);
        try (DataDirectory files = DataDirectory.open(directory)) {
            new LostRangesFile(files).writeRanges(RangeSet.of(new TokenRange(1, 2)));
        }
        TestFiles.invertByte(directory.resolve("records/LOST_RANGES"), 6);
        assertThat(assertOnlyLostRangesAreMissing()).isEqualTo(RangeSet.ALL);
    }

    private boolean trySalvage(long maxCopyBytes) throws IOException {
        try (DataDirectory files = DataDirectory.open(directory)) {
            return TableSalvage.trySalvage(files, TestStore.SMALL, maxCopyBytes);
        }
    }

    private void writeRecords(int valueBytes, boolean compacted) throws IOException {
        records.addAll(TestStore.createRecords(0, TOTAL_BYTES / valueBytes, valueBytes));
        try (var store = new TestStore(directory, StorageSettings.DEFAULT)) {
            store.writeAll(records);
        }
        // The smaller memory makes the opening move the log to a few tables, too few for a compaction.
        new TestStore(directory).close();
        if (compacted) {
            compactTables();
        }
    }

    /** It would fail on a bad block that has remained. */
    private void compactTables() throws IOException {
        try (var cold = new ColdStore(directory.resolve("records/tables"), TestStore.SMALL)) {
            cold.compact(TokenRange.ALL);
        }
    }

    private void damageAndDetect(String suffix, double position) throws IOException {
        try (var store = new TestStore(directory)) {
            Path file = TestFiles.findLargestFile(directory.resolve("records/tables"), suffix);
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.write(ByteBuffer.allocate(4096), (long) (position * Files.size(file)) & -4096);
            }
            assertThatThrownBy(store::scanAll).hasCauseInstanceOf(StorageException.class);
        }
    }

    private RangeSet assertOnlyLostRangesAreMissing() throws IOException {
        try (var store = new TestStore(directory)) {
            RangeSet lostRanges = store.engine.getInspection().lostRanges();
            assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
            assertThat(store.scanAll())
                    .isEqualTo(records.stream()
                            .filter(record -> !lostRanges.contains(record.key().getToken()))
                            .sorted((first, second) -> first.key().compareTo(second.key()))
                            .toList());
            return lostRanges;
        }
    }
}
