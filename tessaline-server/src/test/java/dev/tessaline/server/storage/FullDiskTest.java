package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.DiskCondition;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Needs root, to mount a file system. */
@Tag("external")
@Timeout(120)
class FullDiskTest {
    private static final int DISK_BYTES = 100 << 20;
    private static final StorageSettings SETTINGS = new StorageSettings(8 << 20);

    @TempDir
    Path directory;

    private final List<KeyedValue> acknowledged = new ArrayList<>();
    private int nextKeyIndex;

    @BeforeEach
    void mountDisk() throws IOException {
        TestFiles.runProgram("mount", "--types=tmpfs", "--options=size=" + DISK_BYTES, "tmpfs", directory.toString());
    }

    @AfterEach
    void unmountDisk() throws IOException {
        TestFiles.runProgram("umount", "--lazy", directory.toString());
    }

    @Test
    void reportsAFullDiskAndItsEndWithoutAnyWrite() throws Exception {
        try (var store = new TestStore(directory, SETTINGS)) {
            fillDisk();
            waitUntilWritable(store, false);
            store.writeMetadata("node/state", 1);
            assertThat(store.metadata.isDiskWritable()).isFalse();
            assertThatThrownBy(() -> writeRecords(store)).hasMessageEndingWith("is full; free disk space");

            Files.delete(directory.resolve("filler"));

            waitUntilWritable(store, true);
            writeRecords(store);
        }
    }

    @Test
    void opensAndWritesMetadataWhileAnotherProgramTakesAllFreeSpace() throws Exception {
        try (var store = new TestStore(directory, SETTINGS)) {
            writeRecords(store);
        }
        for (int generation = 0; generation < 5; generation++) {
            fillDisk();
            try (var store = new TestStore(directory, SETTINGS)) {
                fillDisk();
                store.writeMetadata("node/" + generation + "x".repeat(100_000), generation);
                assertThat(store.metadata.load("node/")).hasSize(generation + 1);
                assertThat(store.getCondition()).isEqualTo(DiskCondition.INTACT);
                assertThat(store.scanAll()).containsExactlyInAnyOrderElementsOf(acknowledged);
            }
        }
    }

    @Test
    void acceptsRecordsAgainAfterRangesAreErased() throws Exception {
        RangeSet erased = RangeSet.of(LongStream.range(-8, 8)
                .mapToObj(index -> new TokenRange(index << 60, (index << 60) + (3L << 58)))
                .toList());
        try (var store = new TestStore(directory, SETTINGS)) {
            assertThatThrownBy(() -> {
                        while (true) {
                            writeRecords(store);
                        }
                    })
                    .hasMessageEndingWith("is full; free disk space");

            TestStore.mutate(done -> store.session.deleteRanges(erased, done));
            acknowledged.removeIf(record -> erased.contains(record.key().getToken()));

            while (TestFiles.getSizeBytes(directory.resolve("records/tables")) > DISK_BYTES / 4) {
                Thread.sleep(100);
            }
            waitUntilWritable(store, true);
            writeRecords(store);
            assertThat(new HashSet<>(store.scanAll())).isEqualTo(new HashSet<>(acknowledged));
        }
    }

    private void writeRecords(TestStore store) {
        List<KeyedValue> records = TestStore.createRecords(nextKeyIndex, 100, 3000);
        nextKeyIndex += records.size();
        store.writeAll(records);
        acknowledged.addAll(records);
    }

    private void fillDisk() {
        assertThatThrownBy(() -> Files.write(
                        directory.resolve("filler"),
                        new byte[DISK_BYTES],
                        StandardOpenOption.CREATE,
                        StandardOpenOption.APPEND))
                .isInstanceOf(IOException.class);
    }

    private static void waitUntilWritable(TestStore store, boolean expected) throws InterruptedException {
        while (store.metadata.isDiskWritable() != expected) {
            Thread.sleep(50);
        }
    }
}
