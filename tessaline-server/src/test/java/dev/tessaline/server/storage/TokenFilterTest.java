package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.cold.RocksDatabase;
import dev.tessaline.server.storage.cold.TableFiles;
import dev.tessaline.server.storage.cold.TokenFilterBuilder;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** All keys share a hash tag, so one filter covers them, and its build takes several pages. */
class TokenFilterTest {
    private static final int KEY_COUNT = 10_000;
    private static final VersionedValue VALUE = TestStore.createValue(1, 10);

    private final List<Key> storedKeys = createKeys("stored");
    private final List<Key> otherKeys = createKeys("other");

    @TempDir
    Path directory;

    private ColdStore cold;
    private TokenFilterBuilder builder;

    @BeforeEach
    void openStore() throws IOException {
        RocksDatabase.loadNativeLibrary(directory);
        cold = new ColdStore(directory.resolve("tables"), new StorageSettings(2 << 20));
        builder = new TokenFilterBuilder(cold);
        writeKeys(storedKeys, VALUE);
        cold.flush();
    }

    @AfterEach
    void closeStore() {
        cold.close();
    }

    @Test
    void excludesOtherKeysOnceTheyWereLookedUpInVain() throws IOException {
        finishBuilds();
        assertThat(countPossibleKeys(otherKeys)).isEqualTo(KEY_COUNT);

        readKeys(otherKeys);
        finishBuilds();

        assertThat(countPossibleKeys(storedKeys)).isEqualTo(KEY_COUNT);
        assertThat(countPossibleKeys(otherKeys)).isLessThan(KEY_COUNT / 20);
    }

    @Test
    void includesKeysThatAreWrittenDuringAndAfterItsBuild() throws IOException {
        readKeys(otherKeys);
        builder.buildFilters(Duration.ZERO);
        writeKeys(otherKeys.subList(0, KEY_COUNT / 2), VALUE);
        finishBuilds();
        writeKeys(otherKeys.subList(KEY_COUNT / 2, KEY_COUNT), VALUE);

        assertThat(countPossibleKeys(otherKeys)).isEqualTo(KEY_COUNT);
        assertThat(countPossibleKeys(createKeys("absent"))).isLessThan(KEY_COUNT / 5);
    }

    @Test
    void includesKeysThatAreIngestedDuringItsBuild() throws Exception {
        readKeys(otherKeys);
        builder.buildFilters(Duration.ZERO);
        try (TableFiles files = cold.createTableFiles(directory.resolve("load"), false, Long.MAX_VALUE)) {
            for (Key key : otherKeys) {
                files.addRecord(new KeyedValue(key, VALUE));
            }
            files.finishFiles();
            cold.ingestFiles(files, 0);
        }
        finishBuilds();

        assertThat(countPossibleKeys(otherKeys)).isEqualTo(KEY_COUNT);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void anErasureThatAFailedFlushLostTakesEffectWhenItIsRepeated() throws Exception {
        List<Key> erasedKeys = storedKeys.subList(0, KEY_COUNT / 2);
        writeKeys(erasedKeys, null);
        readKeys(otherKeys);
        finishBuilds();
        assertThat(countPossibleKeys(erasedKeys)).isLessThan(KEY_COUNT / 20);
        try (var _ = new FileSizeLimit(1024)) {
            assertThatThrownBy(cold::flush).isInstanceOf(IOException.class);
        }

        writeKeys(erasedKeys, null);

        assertThat(readKeys(storedKeys)).isEqualTo(KEY_COUNT - erasedKeys.size());
    }

    private static List<Key> createKeys(String prefix) {
        return IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> Key.of("{tag}" + prefix + index))
                .sorted()
                .toList();
    }

    private void writeKeys(List<Key> keys, VersionedValue value) throws IOException {
        cold.write(
                keys.stream()
                        .<LogChange>map(key -> new LogChange.OfKey(key, value, false))
                        .toList(),
                0);
    }

    /** Returns how many of {@code keys} the tables hold. */
    private int readKeys(List<Key> keys) throws IOException {
        int foundCount = 0;
        for (Key key : keys) {
            foundCount += cold.getReader().readState(key).header() == null ? 0 : 1;
        }
        return foundCount;
    }

    private void finishBuilds() throws IOException {
        builder.buildFilters(Duration.ofDays(1));
    }

    private long countPossibleKeys(List<Key> keys) {
        return keys.stream().filter(key -> cold.mayHoldToken(key.getToken())).count();
    }
}
