package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.Page;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key keeps its promise, wherever its record is, and a prepare costs no more than a header. */
class PromiseStorageTest {
    private static final TokenRange RANGE = new TokenRange(0, 999);
    private static final Key KEY = createKey(1);
    private static final Version PROMISE = new Version(60, 1);
    private static final VersionedValue PREPARE = VersionedValue.createPlaceholder(PROMISE);

    /** Above the timestamps of {@link TestStore#wrapLog}, and so above all of the tables. */
    private static final long LATE_TIMESTAMP = 1_000_000;

    @TempDir
    Path directory;

    private TestStore store;

    @BeforeEach
    void openStore() throws IOException {
        store = new TestStore(directory);
    }

    @AfterEach
    void closeStore() throws IOException {
        store.close();
    }

    @ParameterizedTest
    @CsvSource({"100, false", "100, true", "100000, false", "100000, true"})
    void aPrepareLogsOnlyAHeader(int valueBytes, boolean inTables) throws IOException {
        VersionedValue value = TestStore.createValue(50, valueBytes);
        store.write(KEY, value);
        if (inTables) {
            store.wrapLog();
        }
        long startPosition = store.session.getChangeCursor().position();

        store.write(KEY, PREPARE);

        assertThat(store.session.getChangeCursor().position() - startPosition).isLessThan(200);
        assertStored(addPromise(value));
        restart();
        assertStored(addPromise(value));
        store.wrapLog();
        restart();
        assertStored(addPromise(value));
    }

    /** The value exceeds the memory, so any read of it would find the damage in the file. */
    @Test
    void aPrepareDoesNotReadTheValue() throws IOException {
        VersionedValue value = TestStore.createValue(50, 200_000);
        store.write(KEY, value);
        Path logFile = directory.resolve("records/ring.log");
        TestFiles.invertByte(logFile, TestFiles.findOffset(logFile, Arrays.copyOf(value.value(), 16)) + 100_000L);

        store.write(KEY, PREPARE);

        assertThat(store.readHeader(KEY)).isEqualTo(new KeyedValue(KEY, addPromise(value)).getHeader());
        assertThat(store.corruption).isNotDone();
    }

    @Test
    void aValueOutlastsItsLogEntryWhileOnlyPreparesFollowIt() throws IOException {
        VersionedValue value = TestStore.createValue(50, 5000);
        store.write(KEY, value);

        for (int index = 0; index < 20; index++) {
            var promise = new Version(60 + index, 1);
            store.write(KEY, VersionedValue.createPlaceholder(promise));
            store.writeAll(TestStore.createRecords(index, 1, 100_000));
            if (index % 7 == 0) {
                restart();
            }
            assertStored(value.withExtension(RecordExtension.ofPromise(promise)));
        }
    }

    @Test
    void theLargestRecordTakesAPromise() throws IOException {
        var key = new Key(1, new byte[Key.MAX_BYTES]);
        VersionedValue value = TestStore.createValue(50, VersionedValue.MAX_VALUE_BYTES)
                .withExtension(RecordExtension.ofPromise(new Version(50, 1)));

        store.write(key, value);
        store.write(key, PREPARE);
        restart();

        assertThat(store.read(key)).isEqualTo(addPromise(value));
    }

    @Test
    void aPageOfAScanCountsTheValuesOfPreparedKeys() {
        for (long token : LongStream.range(0, 5).toArray()) {
            store.write(createKey(token), TestStore.createValue(50, 20_000));
            store.write(createKey(token), PREPARE);
        }

        Page<KeyedValue> page = TestStore.query(callback -> store.session.scan(RANGE, null, 30_000, callback));

        assertThat(page.items()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void aBlindWriteInheritsThePromise(boolean inTables, boolean restarted) throws IOException {
        store.write(KEY, PREPARE);
        if (inTables) {
            store.wrapLog();
        }
        if (restarted) {
            restart();
        }
        VersionedValue value = TestStore.createValue(LATE_TIMESTAMP, 100);

        store.write(KEY, value);

        assertStored(addPromise(value));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aLoadMergesAPromiseAndAValueInEitherOrder(boolean loadsPromise, boolean writesBeforeCommit) {
        VersionedValue value = TestStore.createValue(LATE_TIMESTAMP, 100);
        Runnable write = () -> store.write(KEY, loadsPromise ? value : PREPARE);

        store.loadRecords(
                RANGE,
                List.of(new KeyedValue(KEY, loadsPromise ? PREPARE : value)),
                writesBeforeCommit ? write : () -> {});
        if (!writesBeforeCommit) {
            write.run();
        }

        assertStored(addPromise(value));
        store.wrapLog();
        assertStored(addPromise(value));
    }

    /** The version cache has no room for a promise, and holds the key's earlier header. */
    @ParameterizedTest
    @ValueSource(ints = {10, 5000})
    void repeatedReadsOfTheTablesReturnThePromise(int valueBytes) {
        VersionedValue value = TestStore.createValue(50, valueBytes);
        store.write(KEY, value);
        store.wrapLog();
        assertStored(value);
        store.write(KEY, PREPARE);
        store.wrapLog();

        for (int count = 0; count < 4; count++) {
            assertStored(addPromise(value));
        }
    }

    @Test
    void aRepeatedHeaderReadOfAPreparedKeyNeedsNoDisk() {
        store.write(KEY, addPromise(TestStore.createValue(50, 10)));
        store.wrapLog();
        store.readHeader(KEY);
        store.readHeader(KEY);

        RecordBuffer record = RecordBuffer.of(KEY, null);
        assertThat(store.session.tryRead(record, 0)).isTrue();
        assertThat(record.getPromise()).isEqualTo(PROMISE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPurgeSkipsAKeyThatWasPreparedAfterItsHeaderWasRead(boolean inTables) {
        VersionedValue tombstone =
                VersionedValue.createTombstone(new Version(50, WriteKind.PLAIN.createWriteId(0)).withPendingErasure());
        store.write(KEY, tombstone);
        RecordHeader header = store.readHeader(KEY);

        store.submitWrite(KEY, PREPARE, _ -> {});
        if (inTables) {
            store.wrapLog();
        }
        TestStore.mutate(done -> store.session.purge(List.of(header), done));

        assertStored(addPromise(tombstone));
    }

    @Test
    void aPurgeErasesAKeyWhosePromiseIsClosed() {
        store.write(KEY, addPromise(VersionedValue.createTombstone(PROMISE)));
        store.wrapLog();

        TestStore.mutate(done -> store.session.purge(List.of(store.readHeader(KEY)), done));
        store.wrapLog();
        VersionedValue value = TestStore.createValue(LATE_TIMESTAMP, 100);
        store.write(KEY, value);

        assertStored(value);
    }

    @Test
    void aValueIsAPurgeCandidateWhileItsPromiseIsOpen() {
        store.write(KEY, TestStore.createValue(50, 100));
        store.write(KEY, PREPARE);
        List<RecordHeader> expected = List.of(store.readHeader(KEY));
        assertThat(store.scanPurgeCandidates(RANGE, 10)).isEqualTo(expected);
        store.wrapLog();
        assertThat(store.scanPurgeCandidates(RANGE, 10)).isEqualTo(expected);

        store.write(KEY, addPromise(TestStore.createValue(PROMISE.timestampMicros(), 100)));
        store.wrapLog();

        assertThat(store.scanPurgeCandidates(RANGE, 10)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstExtensionRaisesTheDataFormat(boolean loaded) {
        store.write(createKey(2), TestStore.createValue(50, 100));
        assertThat(directory.resolve("FORMAT")).hasContent("tessaline-data 2");

        if (loaded) {
            store.loadRecords(RANGE, List.of(new KeyedValue(KEY, PREPARE)));
        } else {
            store.write(KEY, PREPARE);
        }

        assertThat(directory.resolve("FORMAT")).hasContent("tessaline-data 6");
    }

    @Test
    void anInspectionOmitsPlaceholders() throws IOException {
        var record = new KeyedValue(createKey(2), addPromise(TestStore.createValue(50, 100)));
        store.writeAll(List.of(new KeyedValue(KEY, PREPARE), record));
        store.close();

        List<RecordHeader> headers = new ArrayList<>();
        OfflineReader.forEachHeader(directory, headers::add);

        assertThat(headers).containsExactly(record.getHeader());
    }

    private void assertStored(VersionedValue expected) {
        var record = new KeyedValue(KEY, expected);
        assertThat(store.readHeader(KEY)).isEqualTo(record.getHeader());
        assertThat(store.read(KEY)).isEqualTo(expected);
        assertThat(store.scan(RANGE, 1 << 20)).containsExactly(record);
        assertThat(store.scanHeaders(RANGE, 10)).containsExactly(record.getHeader());
    }

    private void restart() throws IOException {
        store.close();
        openStore();
    }

    private static VersionedValue addPromise(VersionedValue value) {
        return value.withExtension(RecordExtension.ofPromise(PROMISE));
    }

    private static Key createKey(long token) {
        return new Key(token, new byte[] {(byte) token});
    }
}
