package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.MetadataBatch;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class StorageEngineTest {
    private static final Key KEY = Key.of("vehicle:1");

    @TempDir
    Path directory;

    @Test
    void tombstonePendingErasureInTheTablesRejectsItsOrdinaryForm() throws IOException {
        Key key = Key.of("deleted");
        VersionedValue pendingErasure = VersionedValue.createTombstone(new Version(10, 1).withPendingErasure());
        try (var store = new TestStore(directory)) {
            store.write(key, pendingErasure);
        }
        // Another memory setting moves the log to the tables, and leaves the caches empty.
        try (var store = new TestStore(directory, StorageSettings.DEFAULT)) {
            store.write(key, VersionedValue.createTombstone(new Version(10, 1)));
            assertThat(store.read(key)).isEqualTo(pendingErasure);
        }
    }

    @Test
    void aRestoredValueSurvivesAnEarlierTombstonePendingErasureAndItsPurge() throws IOException {
        var pendingErasure =
                new KeyedValue(KEY, VersionedValue.createTombstone(new Version(10, 1).withPendingErasure()));
        var restored = new KeyedValue(KEY, TestStore.createValue(5, 10));
        try (var store = new TestStore(directory)) {
            store.write(KEY, pendingErasure.value());
            store.loadRecords(TokenRange.ALL, List.of(restored));
            store.write(KEY, pendingErasure.value());
            TestStore.mutate(done -> store.session.purge(List.of(pendingErasure.getHeader()), done));

            assertThat(store.read(KEY)).isEqualTo(restored.value());
        }
    }

    @Test
    void restoredReportsWithEqualHeadersAreOrderedByValue() throws IOException {
        var version = new Version(1001, WriteKind.REPORT.createWriteId(0));
        List<KeyedValue> records = IntStream.of(1, 3, 2)
                .mapToObj(content -> new KeyedValue(KEY, new VersionedValue(version, new byte[] {(byte) content}, 0)))
                .toList();
        try (var store = new TestStore(directory)) {
            TestStore.mutate(done -> store.session.writeAll(records, done));

            assertThat(store.read(KEY).value()).containsExactly(3);
        }
    }

    @Test
    void aTombstoneKeepsItsExpiryInTheLogAndTheTables() throws IOException {
        var tombstone = new VersionedValue(new Version(10, 1), null, 5000);
        try (var store = new TestStore(directory)) {
            store.write(KEY, tombstone);
            assertThat(store.read(KEY)).isEqualTo(tombstone);
        }
        try (var store = new TestStore(directory, StorageSettings.DEFAULT)) {
            assertThat(store.read(KEY)).isEqualTo(tombstone);
        }
    }

    @Test
    void aLoadAroundAPurgedRecordDoesNotRestoreIt() throws IOException {
        List<KeyedValue> records = TestStore.createRecords(10, 3, 10).stream()
                .sorted(Comparator.comparing(KeyedValue::key))
                .toList();
        KeyedValue purged = records.get(1);
        try (var store = new TestStore(directory)) {
            store.loadRecords(TokenRange.ALL, List.of(purged));
            TestStore.mutate(done -> store.session.purge(List.of(purged.getHeader()), done));
            store.write(purged.key(), TestStore.createValue(1, 10));

            store.loadRecords(TokenRange.ALL, List.of(records.getFirst(), records.getLast()));

            assertThat(store.read(purged.key())).isEqualTo(TestStore.createValue(1, 10));
        }
    }

    @Test
    void keepsTheHighestVersionAcrossReopening() throws IOException {
        long position;
        try (var store = new TestStore(directory)) {
            store.write(KEY, TestStore.createValue(2, 100));
            store.write(KEY, TestStore.createValue(1, 100));
            store.writeMetadata("node/generation", 7);
            position = store.engine.getDurablePosition();
        }
        try (var store = new TestStore(directory)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
            assertThat(store.read(KEY)).isEqualTo(TestStore.createValue(2, 100));
            assertThat(store.metadata.load("node/")).containsOnlyKeys("node/generation");
            assertThat(store.engine.getDurablePosition()).isEqualTo(position);
        }
    }

    @Test
    void storesTheLargestKeysAndValuesWithTheSmallestMemory() throws IOException {
        try (var store = new TestStore(directory)) {
            List<KeyedValue> records = IntStream.range(0, 3)
                    .mapToObj(index -> new KeyedValue(
                            Key.of(Integer.toString(index).repeat(Key.MAX_BYTES)),
                            TestStore.createValue(index, VersionedValue.MAX_VALUE_BYTES)))
                    .sorted(Comparator.comparing(KeyedValue::key))
                    .toList();
            store.writeAll(records);
            assertThat(store.scanAll()).isEqualTo(records);
            assertThat(records).allMatch(record -> record.value().equals(store.read(record.key())));
        }
    }

    @Test
    void completesMetadataAndRecordMutationsInCallOrder() throws IOException {
        try (var store = new TestStore(directory)) {
            Queue<Integer> completed = new ConcurrentLinkedQueue<>();
            List<Integer> indexes = IntStream.range(0, 30).boxed().toList();
            for (int index : indexes) {
                Completion completion = _ -> completed.add(index);
                switch (index % 3) {
                    case 0 -> store.submitWrite(KEY, TestStore.createValue(index, 10), completion);
                    case 1 -> store.metadata.write(new MetadataBatch(), completion);
                    default -> store.session.deleteRanges(RangeSet.ALL, completion);
                }
            }
            store.writeAll(List.of());
            assertThat(completed).containsExactlyElementsOf(indexes);
            assertThat(store.read(KEY)).isNull();
        }
    }

    @Test
    void refusesWritesWhileTheQueueIsFull() throws IOException {
        try (var store = new TestStore(directory)) {
            var blocked = new CompletableFuture<Object>();
            var released = new CompletableFuture<Object>();
            store.session.writeAll(List.of(), _ -> {
                blocked.complete(null);
                released.join();
            });
            blocked.join();
            var accepted =
                    TestStore.start(done -> store.session.writeAll(TestStore.createRecords(0, 13, 1 << 20), done));
            var refused = TestStore.start(done -> store.submitWrite(KEY, TestStore.createValue(1, 1), done));
            released.complete(null);
            accepted.join();
            assertThatThrownBy(refused::join).hasMessageContaining("write queue is full");
            assertThat(store.read(KEY)).isNull();
        }
    }

    @Test
    void manySmallWritesFillTheQueueUntilTheyAreTaken() {
        var queue = new CommitQueue(1 << 20, 2);
        var request = new CommitQueue.Request(new Mutation.Merge(List.of()), 1, Runnable::run, _ -> {});
        queue.add(request);
        assertThat(queue.isFull()).isFalse();
        queue.add(request);
        assertThat(queue.isFull()).isTrue();
        assertThat(queue.takeGroup()).hasSize(2);
        assertThat(queue.isFull()).isFalse();
    }

    @Test
    void refusesALockedDirectory() throws IOException {
        try (var _ = new TestStore(directory)) {
            assertThatThrownBy(() -> new TestStore(directory)).hasMessageContaining("is locked by a running node");
        }
    }

    @Test
    void namesAnEmptyOrDamagedFormatFile() throws IOException {
        Files.writeString(directory.resolve("FORMAT"), "");
        assertThatThrownBy(() -> new TestStore(directory)).hasMessageContaining("FORMAT is empty; copy it");
        Files.write(directory.resolve("FORMAT"), new byte[] {0, -1, 0});
        assertThatThrownBy(() -> new TestStore(directory)).hasMessageContaining("FORMAT is damaged; copy it");
    }

    @Test
    void acceptsAFormatFileWithByteOrderMarkAndCrlf() throws IOException {
        Files.writeString(directory.resolve("FORMAT"), "\uFEFFtessaline-data 2\r\n\r\n");
        try (var store = new TestStore(directory)) {
            assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
        }
    }

    @Test
    void refusesAnUnknownFormat() throws IOException {
        Files.writeString(directory.resolve("FORMAT"), "tessaline-data 99\n");
        assertThatThrownBy(() -> new TestStore(directory)).hasMessageContaining("'tessaline-data 99'");
    }

    @Test
    void rejectsACursorIntoHistoryThatARollbackErased() throws IOException {
        Path original = directory.resolve("original");
        List<KeyedValue> records = TestStore.createRecords(0, 3, 10);
        ChangeCursor retainedCursor;
        ChangeCursor erasedCursor;
        try (var store = new TestStore(original)) {
            store.writeAll(records.subList(0, 1));
            retainedCursor = store.session.getChangeCursor();
        }
        TestFiles.copyDirectory(original, directory.resolve("copy"));
        try (var store = new TestStore(original)) {
            store.writeAll(records.subList(1, 2));
            erasedCursor = store.session.getChangeCursor();
        }
        try (var store = new TestStore(directory.resolve("copy"))) {
            store.writeAll(records.subList(2, 3));
            assertThat(store.readChanges(erasedCursor, RangeSet.ALL, 10)).isNull();
            assertThat(store.readChanges(retainedCursor, RangeSet.ALL, 10))
                    .containsExactly(records.get(2).getHeader());
        }
    }

    @Test
    void listsAStoppedNode() throws IOException {
        List<KeyedValue> records = TestStore.createRecords(0, 100, 10);
        try (var store = new TestStore(directory)) {
            store.writeAll(records);
        }
        List<RecordHeader> headers = new ArrayList<>();
        OfflineReader.forEachHeader(directory, headers::add);
        assertThat(headers)
                .containsExactlyInAnyOrderElementsOf(
                        records.stream().map(KeyedValue::getHeader).toList());
    }

    @Test
    @EnabledIfSystemProperty(named = "user.name", matches = "root")
    void listingRefusesTheDirectoryOfAnotherUser() throws IOException {
        new TestStore(directory).close();
        Files.setAttribute(directory.resolve("FORMAT"), "unix:uid", 65_534);

        assertThatThrownBy(() -> OfflineReader.forEachHeader(directory, _ -> {}))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("run the command as that user");
    }
}
