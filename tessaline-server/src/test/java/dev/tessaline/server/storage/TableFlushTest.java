package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.cold.RocksDatabase;
import dev.tessaline.server.storage.format.LogChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableFlushTest {
    private static final int ROUND_COUNT = 12;

    @TempDir
    Path directory;

    /** The value fills a memtable, so the next write starts an automatic flush that lacks the last checkpoint. */
    @Test
    void aFlushThatOverlapsAnAutomaticOneMakesAllWritesDurable() throws IOException {
        RocksDatabase.loadNativeLibrary(directory);
        VersionedValue value = TestStore.createValue(1, 2 << 20);
        for (int round = 0; round < ROUND_COUNT; round++) {
            Path tables = directory.resolve("tables-" + round);
            try (var cold = new ColdStore(tables, TestStore.SMALL)) {
                cold.write(List.of(new LogChange.OfKey(Key.of("key"), value, false)), 0);
                cold.write(List.of(), 4096);

                cold.flush();

                assertThat(cold.getProperty("rocksdb.num-immutable-mem-table")).isZero();
                cold.cancelBackgroundWork();
            }
            try (var cold = new ColdStore(tables, TestStore.SMALL)) {
                assertThat(cold.loadCheckpoint()).isEqualTo(4096);
            }
        }
    }
}
