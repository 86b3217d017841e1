package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RangeExport;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordLoader;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.clone.ChunkIo;
import dev.tessaline.server.storage.clone.RangeExporter;
import dev.tessaline.server.storage.clone.StoreSnapshot;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports a log whose values take twice the memory, so that about half of them are only in its file. */
@Tag("slow")
class LoggedValueExportTest {
    private final List<KeyedValue> expectedRecords = TestStore.createRecords(0, 700, 3000);

    @TempDir
    Path directory;

    @BeforeEach
    void writeSource() throws IOException {
        try (var source = new TestStore(directory.resolve("source"))) {
            source.activateLevel(FeatureLevel.LEVEL_5);
            expectedRecords.stream().gather(Gatherers.windowFixed(10)).forEach(source::writeAll);
        }
    }

    @Test
    void uncachedValuesAreReadOnSeveralThreadsAndStayUncached() throws IOException {
        var taskCount = new AtomicInteger();
        Executor readThreads = task -> {
            taskCount.incrementAndGet();
            Thread.ofPlatform().start(task);
        };
        RangeExport export;
        try (DataDirectory data = DataDirectory.open(directory.resolve("source"));
                RecordDatabase records = RecordDatabase.open(data, TestStore.SMALL)) {
            assertThat(records.cold().isEmpty(RangeSet.ALL)).isTrue();
            List<KeyedValue> cachedRecords = findCachedRecords(records);
            assertThat(cachedRecords).isNotEmpty().hasSizeLessThan(expectedRecords.size() * 2 / 3);
            var snapshot = new StoreSnapshot(
                    records, new ChunkIo(false), directory.resolve("snapshot"), directory, Runnable::run);

            export = Objects.requireNonNull(new RangeExporter(snapshot, readThreads)
                    .createExport(1, TokenRange.ALL, 0, Long.MAX_VALUE, () -> {}));

            assertThat(taskCount).hasValueGreaterThan(8);
            assertThat(findCachedRecords(records)).isEqualTo(cachedRecords);
        }
        assertThat(importExport(export)).containsExactlyInAnyOrderElementsOf(expectedRecords);
    }

    private List<KeyedValue> findCachedRecords(RecordDatabase records) {
        return expectedRecords.stream()
                .filter(record -> records.tryRead(RecordBuffer.of(record.key(), null), VersionedValue.MAX_VALUE_BYTES))
                .toList();
    }

    private List<KeyedValue> importExport(RangeExport export) throws IOException {
        try (var receiver = new TestStore(directory.resolve("receiver"))) {
            for (StoreFile file : export.files()) {
                assertThat(receiver.stageFile(file, Files.readAllBytes(directory.resolve(file.name()))))
                        .isTrue();
            }
            RecordLoader loader = receiver.session.openLoader(export.range());
            assertThat(TestStore.<Boolean>query(callback -> loader.commitExport(export, callback)))
                    .isTrue();
            loader.close();
            return receiver.scanAll();
        }
    }
}
