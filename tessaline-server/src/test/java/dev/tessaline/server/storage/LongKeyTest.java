package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.ChangePage;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RangeExport;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordLoader;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.server.storage.clone.ChunkIo;
import dev.tessaline.server.storage.clone.RangeExporter;
import dev.tessaline.server.storage.clone.StoreSnapshot;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever lists keys on the heap bounds their bytes, not only their number. */
class LongKeyTest {
    private static final StorageSettings SETTINGS = new StorageSettings(128 << 20);
    private static final int KEY_BYTES = 4000;

    @TempDir
    Path directory;

    @Test
    void pagesOfHeadersAndChangesEndEarly() throws IOException {
        try (var store = new TestStore(directory, SETTINGS)) {
            ChangeCursor start = store.session.getChangeCursor();
            writeRecords(store, 1000);

            Page<RecordHeader> headers =
                    TestStore.query(callback -> store.session.scanHeaders(TokenRange.ALL, null, 4096, callback));
            ChangePage changes =
                    TestStore.query(callback -> store.session.readChanges(start, RangeSet.ALL, 2048, callback));

            assertThat(headers.items()).hasSizeBetween(1, 400);
            assertThat(changes.changes()).hasSizeBetween(1, 400);
            assertThat(store.scanHeaders(TokenRange.ALL, 4096)).hasSize(1000);
        }
    }

    @Test
    @Tag("slow")
    void exportEndsAtALimitOfKeyBytesAndHasEveryKeyOfItsRange() throws IOException {
        List<KeyedValue> written;
        try (var source = new TestStore(directory.resolve("source"), SETTINGS)) {
            source.activateLevel(FeatureLevel.LEVEL_5);
            written = writeRecords(source, 6000);
        }

        RangeExport export;
        try (DataDirectory data = DataDirectory.open(directory.resolve("source"));
                RecordDatabase records = RecordDatabase.open(data, SETTINGS)) {
            assertThat(records.cold().isEmpty(RangeSet.ALL)).isTrue();
            var snapshot = new StoreSnapshot(
                    records, new ChunkIo(false), directory.resolve("snapshot"), directory, Runnable::run);
            export = Objects.requireNonNull(new RangeExporter(snapshot, Runnable::run)
                    .createExport(1, TokenRange.ALL, 0, Long.MAX_VALUE, () -> {}));
        }

        List<KeyedValue> expected = written.stream()
                .filter(record -> export.range().contains(record.key().getToken()))
                .sorted(Comparator.comparing(KeyedValue::key))
                .toList();
        assertThat(expected.size()).isBetween(1, 5000);
        try (var receiver = new TestStore(directory.resolve("receiver"), SETTINGS)) {
            for (StoreFile file : export.files()) {
                assertThat(receiver.stageFile(file, Files.readAllBytes(directory.resolve(file.name()))))
                        .isTrue();
            }
            RecordLoader loader = receiver.session.openLoader(export.range());
            assertThat(TestStore.<Boolean>query(callback -> loader.commitExport(export, callback)))
                    .isTrue();
            loader.close();
            assertThat(receiver.scanAll()).isEqualTo(expected);
        }
    }

    private static List<KeyedValue> writeRecords(TestStore store, int count) {
        List<KeyedValue> records = IntStream.range(0, count)
                .mapToObj(index ->
                        new KeyedValue(Key.of(index + "k".repeat(KEY_BYTES)), TestStore.createValue(index + 1, 1)))
                .toList();
        records.stream().gather(Gatherers.windowFixed(100)).forEach(store::writeAll);
        return records;
    }
}
