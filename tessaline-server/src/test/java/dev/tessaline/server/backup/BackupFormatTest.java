package dev.tessaline.server.backup;

import static dev.tessaline.server.backup.TestBackups.createBackup;
import static dev.tessaline.server.backup.TestBackups.createValue;
import static dev.tessaline.server.backup.TestBackups.readBackup;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.store.ChangeHistory;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteInfo;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.server.backup.format.DamagedFileException;
import dev.tessaline.server.backup.format.Manifest;
import dev.tessaline.server.backup.format.Part;
import dev.tessaline.server.backup.format.PartSummary;
import dev.tessaline.server.backup.repository.Pruner;
import dev.tessaline.server.backup.repository.Repository;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupFormatTest {
    private static final VersionedValue PERMANENT_TOMBSTONE =
            VersionedValue.createTombstone(new Version(7000, Long.MIN_VALUE));

    private final MemoryStore store = new MemoryStore();
    private final NavigableMap<Key, VersionedValue> records = new TreeMap<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachOfManyPrunedBackupsHoldsItsRecordsAndTheStoreStaysBounded(long seed) throws IOException {
        var random = new SplittableRandom(seed);
        Map<Key, VersionedValue> previousRecords = Map.of();
        String previousId = createBackup(store, records).id();
        for (int index = 0; index < 50; index++) {
            for (int count = index % 25 == 0 ? 1000 : 20; count > 0; count--) {
                Key key = Key.of("key" + random.nextInt(1000));
                // Timestamps go back as well as forth, and a purged key just disappears.
                switch (random.nextInt(10)) {
                    case 0 -> records.remove(key);
                    case 1 -> records.put(key, PERMANENT_TOMBSTONE);
                    default -> records.put(key, createValue(random.nextLong(Long.MAX_VALUE), random.nextInt(2000)));
                }
            }
            Manifest backup =
                    createBackup(store, records, random.longs(random.nextInt(3)).toArray());
            var pruner = new Pruner(store);
            pruner.deleteBackups(pruner.findOldBackups(2));

            assertThat(readBackup(store, backup.id())).isEqualTo(records);
            assertThat(readBackup(store, previousId)).isEqualTo(previousRecords);
            assertThat(store.getSizeBytes()).isLessThan(3 * backup.getRecordBytes());
            previousRecords = new TreeMap<>(records);
            previousId = backup.id();
        }
    }

    @Test
    void aRestoredReportIsReusedOnlyIfItsValueIsEqual() throws IOException {
        // The timestamp of a restored report is no whole millisecond.
        var version = new Version(7003, Long.MIN_VALUE);
        byte[] value = new byte[10_000];
        records.put(Key.of("key"), new VersionedValue(version, value.clone(), VersionedValue.NO_EXPIRY));
        createBackup(store, records);
        value[0] = 1;
        records.put(Key.of("key"), new VersionedValue(version, value, VersionedValue.NO_EXPIRY));

        assertThat(readBackup(store, createBackup(store, records).id())).isEqualTo(records);

        Manifest unchanged = createBackup(store, records);
        assertThat(unchanged.writtenBytes()).isLessThan(value.length);
        assertThat(readBackup(store, unchanged.id())).isEqualTo(records);
    }

    @Test
    void aRestoredReportIsNotReusedIfItsWriteIdAndExpiryDifferInTheSameBit() throws IOException {
        records.put(Key.of("key"), new VersionedValue(new Version(7003, Long.MIN_VALUE), new byte[1], 1000));
        createBackup(store, records);
        records.put(Key.of("key"), new VersionedValue(new Version(7003, Long.MIN_VALUE + 1), new byte[1], 1001));

        assertThat(readBackup(store, createBackup(store, records).id())).isEqualTo(records);
    }

    @Test
    void theKeyCountOmitsReservations() throws IOException {
        Key reservationKey = Key.of("\0tessaline-reservation{ab}" + "c".repeat(17));
        var withReservation =
                new TreeMap<>(Map.of(Key.of("key"), createValue(1, 10), reservationKey, createValue(2, 0)));

        assertThat(createBackup(new MemoryStore(), withReservation).getKeyCount())
                .isOne();
    }

    @Test
    void hotKeysAmongColdValuesMakeASmallIncrementalBackup() throws IOException {
        IntStream.range(0, 500).forEach(index -> records.put(Key.of("cold" + index), createValue(1, 16_000)));
        for (int night = 1; night <= 4; night++) {
            for (int index = 0; index < 1000; index++) {
                records.put(Key.of("hot" + index), createValue(night, 50));
            }
            assertThat(createBackup(store, records, (long) night << 60).writtenBytes())
                    .isLessThan(night == 1 ? 8_300_000 : 150_000);
        }
    }

    @Test
    void aPurgeableTombstoneRemovesTheKeyWithoutARecord() throws IOException {
        records.put(Key.of("key"), createValue(1, 10));
        createBackup(store, records);
        records.put(Key.of("key"), VersionedValue.createTombstone(new Version(2, 1)));

        assertThat(readBackup(store, createBackup(store, records).id())).isEmpty();
    }

    @Test
    void everyChangedMissingOrAddedByteNamesItsFile() throws IOException {
        records.put(Key.of("key"), createValue(1, 10));
        String id = createBackup(store, records).id();
        for (String name : List.copyOf(store.files.keySet())) {
            byte[] original = store.files.get(name);
            List<byte[]> variants = new ArrayList<>(List.of(Arrays.copyOf(original, original.length + 1)));
            for (int offset = 0; offset < original.length; offset++) {
                variants.add(Arrays.copyOf(original, offset));
                variants.add(original.clone());
                variants.getLast()[offset] ^= 1;
            }
            for (byte[] variant : variants) {
                store.files.put(name, variant);
                assertThatThrownBy(() -> readBackup(store, id))
                        .isInstanceOf(DamagedFileException.class)
                        .hasMessageContaining(name);
            }
            store.files.put(name, original);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".data", ".part", ".manifest"})
    void aBackupWritesAgainWhatItsTruncatedPredecessorHeld(String suffix) throws IOException {
        records.put(Key.of("key"), createValue(1, 10));
        createBackup(store, records);
        store.files.replaceAll((name, contents) -> name.endsWith(suffix) ? Arrays.copyOf(contents, 5) : contents);

        assertThat(readBackup(store, createBackup(store, records).id())).isEqualTo(records);
    }

    @Test
    void aPartWithTheContentsOfAnEarlierOneOfItsRangeAndSizeIsDamaged() throws IOException {
        records.put(Key.of("key"), createValue(1, 10));
        PartSummary earlier = createBackup(store, records).parts().getFirst();
        records.put(Key.of("key"), createValue(2, 10));
        PartSummary later = createBackup(store, records).parts().getFirst();
        store.files.put(later.name(), store.files.get(earlier.name()));

        assertThatThrownBy(() -> readBackup(store, null)).hasMessageContaining(later.name());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartWithoutAChecksumInItsSummaryMustMatchItsRangeAndSize(boolean otherPartEmpty) throws IOException {
        List<Key> keys = Stream.of(Key.of("one"), Key.of("two")).sorted().toList();
        keys.stream().limit(otherPartEmpty ? 1 : 2).forEach(key -> records.put(key, createValue(1, 10)));
        List<PartSummary> parts =
                createBackup(store, records, keys.getFirst().getToken()).parts();
        PartSummary first = parts.getFirst();
        var oldSummary = new PartSummary(first.name(), first.tokens(), first.keyCount(), first.recordBytes(), null, 0);
        assertThat(Part.read(store, oldSummary).files()).hasSize(1);
        store.files.put(first.name(), store.files.get(parts.getLast().name()));

        assertThatThrownBy(() -> Part.read(store, oldSummary)).isInstanceOf(DamagedFileException.class);
    }

    @Test
    void aBackupKeepsTheTimesOfAProposalButNoPromiseHistoryOrPlaceholder() throws IOException {
        var ballot = new Version(9_000_500, WriteKind.PLAIN.createWriteId(2));
        var info = new WriteInfo(Version.createFloor(7000), false, OptionalLong.of(5), 8000, OptionalLong.of(6000));
        var history = new ChangeHistory(Version.NONE, Version.NONE, List.of(new ChangeHistory.Change(ballot, null, 0)));
        var proposal = new VersionedValue(ballot, new byte[3], VersionedValue.NO_EXPIRY);
        records.put(Key.of("proposal"), proposal.withExtension(new RecordExtension(ballot, info, history)));
        records.put(Key.of("prepared"), createValue(1, 10).withExtension(RecordExtension.ofPromise(ballot)));
        records.put(Key.of("absent"), VersionedValue.createPlaceholder(ballot));

        Manifest backup = createBackup(store, records);

        assertThat(backup.getKeyCount()).isEqualTo(2);
        assertThat(readBackup(store, backup.id()))
                .isEqualTo(Map.of(
                        Key.of("proposal"), proposal.withExtension(new RecordExtension(Version.NONE, info, null)),
                        Key.of("prepared"), createValue(1, 10)));
    }

    @Test
    void aRecordIsReusedAfterItsPromiseHasRisen() throws IOException {
        records.put(Key.of("key"), createValue(1, 10_000));
        createBackup(store, records);
        records.put(Key.of("key"), createValue(1, 10_000).withExtension(RecordExtension.ofPromise(new Version(5, 6))));

        assertThat(createBackup(store, records).writtenBytes()).isLessThan(10_000);
    }

    @Test
    void aClusterInAnUpgradeWritesFormat1AndReusesNoFileOfFormat2() throws IOException {
        records.put(Key.of("key"), createValue(1, 10_000));
        String laterFormatId = createBackup(store, records).id();

        Manifest started = new Repository(store).startBackup("upgrading", Instant.EPOCH, false);
        Manifest backup = TestBackups.completeBackup(store, started, 1, records);

        assertThat(backup.writtenBytes()).isGreaterThan(10_000);
        assertThat(store.files).hasSize(6).allSatisfy((name, contents) -> {
            int expectedVersion = name.contains(laterFormatId) ? 2 : 1;
            if (name.endsWith(".data")) {
                assertThat(contents[0]).isEqualTo((byte) expectedVersion);
            } else {
                assertThat(contents).asString(UTF_8).startsWith("tessaline-backup " + expectedVersion);
            }
        });
    }

    @Test
    void aStoredBackupOfFormat1IsReadAndReused() throws IOException {
        records.put(Key.of("expiring"), new VersionedValue(new Version(5, 6), "value".getBytes(UTF_8), 1234));
        records.put(Key.of("empty"), createValue(1, 0));
        records.put(Key.of("retired"), PERMANENT_TOMBSTONE);

        assertStoredBackupIsReadAndReused("backup-format-1");
    }

    @Test
    void aStoredBackupOfFormat2IsReadAndReused() throws IOException {
        var ballot = new Version(9_000_500, WriteKind.MERGED_WITH_REPORT.createWriteId(2));
        var restored = new WriteInfo(
                new Version(7000, Long.MIN_VALUE + 3), true, OptionalLong.of(5), 9_000_000, OptionalLong.of(7000));
        var deleted = new WriteInfo(
                Version.createFloor(9_000_100), false, OptionalLong.empty(), 9_000_100, OptionalLong.empty());
        records.put(
                Key.of("restored"),
                new VersionedValue(
                        ballot, "value".getBytes(UTF_8), 1234, new RecordExtension(Version.NONE, restored, null)));
        records.put(
                Key.of("deleted"),
                VersionedValue.createTombstone(ballot).withExtension(new RecordExtension(Version.NONE, deleted, null)));
        records.put(Key.of("blind"), createValue(1, 3));

        assertStoredBackupIsReadAndReused("backup-format-2");
    }

    private void assertStoredBackupIsReadAndReused(String directoryName) throws IOException {
        Path root = Path.of("src/test/resources", directoryName);
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                store.files.put(root.relativize(file).toString(), Files.readAllBytes(file));
            }
        }

        assertThat(readBackup(store, null)).isEqualTo(records);
        createBackup(store, records);
        assertThat(store.files.keySet())
                .filteredOn(name -> name.endsWith(".data"))
                .hasSize(1);
    }
}
