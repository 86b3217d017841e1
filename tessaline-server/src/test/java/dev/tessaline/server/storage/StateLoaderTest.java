package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.format.KeyState;
import dev.tessaline.server.storage.records.Checkpoint;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.AbstractList;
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
            List<Mutation.OfRecords> group = List.of(
                    new Mutation.Merge(List.of(createRecord(1))),
                    new Mutation.Merge(createCheckpointingList(records, createRecord(9))));

            KeyState state =
                    new StateLoader(records, Runnable::run).loadStates(group).get(KEY);

            assertThat(records.hot().getLog().getHead()).isEqualTo(records.getPosition());
            assertThat(state).extracting(KeyState::header).isEqualTo(stored.getHeader());
        }
    }

    /** The loader reads each record once to prefetch it, so the second read directly precedes the record's lookup. */
    private static List<KeyedValue> createCheckpointingList(RecordDatabase records, KeyedValue record) {
        return new AbstractList<>() {
            private int readCount;

            @Override
            public KeyedValue get(int index) {
                if (++readCount == 2) {
                    assertThatCode(() -> new Checkpoint(records).advanceTo(Long.MAX_VALUE))
                            .doesNotThrowAnyException();
                }
                return record;
            }

            @Override
            public int size() {
                return 1;
            }
        };
    }

    private static KeyedValue createRecord(long timestamp) {
        return new KeyedValue(KEY, TestStore.createValue(timestamp, 10));
    }
}
