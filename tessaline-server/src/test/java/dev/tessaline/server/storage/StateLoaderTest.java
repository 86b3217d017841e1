package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.records.Checkpoint;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateLoaderTest {
    private static final Key KEY = TestStore.createRecords(0, 1, 10).getFirst().key();

    @TempDir
    Path directory;

    @Test
    void keepsTheStateOfAKeyThatLeavesTheLogBetweenTwoLookups() throws IOException {
        KeyedValue stored = createRecord(5);
        try (var store = new TestStore(directory, TestStore.SMALL)) {
            store.writeAll(List.of(stored));
        }
        try (DataDirectory files = DataDirectory.open(directory);
                RecordDatabase records = RecordDatabase.open(files, TestStore.SMALL)) {
            var loader = new StateLoader(records, Runnable::run);
            loader.preloadStates(List.of(new Mutation.Merge(List.of(createRecord(1), createRecord(9)))));
            new Checkpoint(records).advanceTo(Long.MAX_VALUE);

            var present = new RecordBuffer();
            loader.readState(RecordBuffer.of(KEY, createRecord(1).value()), present);

            assertThat(records.hot().getLog().getHead()).isEqualTo(records.getPosition());
            assertThat(present.toHeader(KEY)).isEqualTo(stored.getHeader());
        }
    }

    private static KeyedValue createRecord(long timestamp) {
        return new KeyedValue(KEY, TestStore.createValue(timestamp, 10));
    }
}
