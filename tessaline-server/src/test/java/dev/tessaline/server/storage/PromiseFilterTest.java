package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import dev.tessaline.server.storage.cold.RocksDatabase;
import dev.tessaline.server.storage.cold.TableFiles;
import dev.tessaline.server.storage.cold.TokenFilterBuilder;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.memory.StorageSettings;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new blind write looks its key up in the tables only if that may have a promise. One filter covers all keys here. */
class PromiseFilterTest {
    private static final int KEY_COUNT = 1000;
    private static final StorageSettings SETTINGS = new StorageSettings(4 << 20);
    private static final VersionedValue BLIND_VALUE = TestStore.createValue(1, 10);
    private static final VersionedValue PROMISED_VALUE =
            BLIND_VALUE.withExtension(RecordExtension.ofPromise(new Version(1, 1)));

    private final List<Key> blindKeys = createKeys("blind");
    private final List<Key> promisedKeys = createKeys("promised");

    @TempDir
    Path directory;

    private DataDirectory files;
    private RecordDatabase records;

    @BeforeEach
    void openRecords() throws IOException {
        files = DataDirectory.open(directory);
        RocksDatabase.loadNativeLibrary(directory);
        records = RecordDatabase.open(files, SETTINGS);
    }

    @AfterEach
    void closeRecords() throws IOException {
        records.close();
        files.close();
    }

    @Test
    void tablesWithoutPromisesNeedNoLookup() throws IOException {
        writeRows(blindKeys, BLIND_VALUE);

        assertThat(countLookups(blindKeys)).isZero();
    }

    @Test
    void promisesCauseFewLookupsOfOtherKeysAlsoAfterARestart() throws IOException {
        writeRows(blindKeys, BLIND_VALUE);
        writeRows(promisedKeys, PROMISED_VALUE);
        for (int openingCount = 0; openingCount < 2; openingCount++) {
            assertThat(countLookups(promisedKeys)).isEqualTo(KEY_COUNT);

            buildFilter();

            assertThat(countLookups(promisedKeys)).isEqualTo(KEY_COUNT);
            assertThat(countLookups(blindKeys)).isLessThan(KEY_COUNT / 20);
            closeRecords();
            openRecords();
        }
    }

    @Test
    void coversPromisesThatAreWrittenOrIngestedAfterItsBuild() throws Exception {
        writeRows(blindKeys, BLIND_VALUE);
        writeRows(promisedKeys.subList(0, 1), PROMISED_VALUE);
        buildFilter();

        writeRows(promisedKeys, PROMISED_VALUE);
        assertThat(countLookups(promisedKeys)).isEqualTo(KEY_COUNT);

        List<Key> loadedKeys = createKeys("loaded");
        try (TableFiles tables = records.cold().createTableFiles(directory.resolve("load"), false, Long.MAX_VALUE)) {
            for (Key key : loadedKeys) {
                tables.addRecord(new KeyedValue(key, PROMISED_VALUE));
            }
            tables.finishFiles();
            records.cold().ingestFiles(tables, 0);
        }
        assertThat(countLookups(loadedKeys)).isEqualTo(KEY_COUNT);
        buildFilter();
        assertThat(countLookups(loadedKeys)).isEqualTo(KEY_COUNT);
    }

    @Test
    void aQueryOmitsOnlyOlderRecordsWithoutAPromiseOrAReportHistory() throws IOException {
        writeRows(blindKeys, BLIND_VALUE);
        writeRows(promisedKeys, PROMISED_VALUE);
        buildFilter();

        assertThat(countOmissions(blindKeys, 2)).isGreaterThan(KEY_COUNT * 19 / 20);
        assertThat(countOmissions(blindKeys, 1)).isZero();
        assertThat(countOmissions(promisedKeys, 2)).isZero();

        var report = new VersionedValue(
                new Version(0, WriteKind.REPORT.createWriteId(0)), new byte[1], VersionedValue.NO_EXPIRY);
        List<Key> reportedKeys = createKeys("reported");
        writeRows(reportedKeys, report);
        assertThat(countOmissions(reportedKeys, 2)).isZero();
    }

    @Test
    void forgetsThePromisesOfPurgedKeys() throws IOException {
        writeRows(blindKeys, PROMISED_VALUE);
        writeRows(promisedKeys, PROMISED_VALUE);
        buildFilter();

        writeRows(blindKeys, null);
        writeRows(blindKeys, BLIND_VALUE);
        buildFilter();
        buildFilter();

        assertThat(countLookups(blindKeys)).isLessThan(KEY_COUNT / 20);
    }

    private static List<Key> createKeys(String prefix) {
        return IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> Key.of("{tag}" + prefix + index))
                .sorted()
                .toList();
    }

    private void writeRows(List<Key> keys, VersionedValue value) throws IOException {
        records.cold()
                .write(
                        keys.stream()
                                .<LogChange>map(key -> new LogChange.OfKey(key, value, false))
                                .toList(),
                        0);
        records.cold().flush();
    }

    private long countOmissions(List<Key> keys, long boundMicros) {
        return keys.stream()
                .filter(key -> records.hasOnlyOlderRecords(key.getToken(), boundMicros))
                .count();
    }

    /** Lookups that find no promise make a build due. */
    private void buildFilter() throws IOException {
        countLookups(blindKeys);
        new TokenFilterBuilder(records.cold()).buildFilters(Duration.ofDays(1));
    }

    /** Returns for how many of {@code keys} the commit thread would read the stored header before a later write. */
    private int countLookups(List<Key> keys) throws IOException {
        var loader = new StateLoader(records, Runnable::run);
        var present = new RecordBuffer();
        int lookupCount = 0;
        for (Key key : keys) {
            loader.readState(RecordBuffer.of(key, TestStore.createValue(2, 10)), present);
            lookupCount += present.isAbsent() ? 0 : 1;
        }
        return lookupCount;
    }
}
