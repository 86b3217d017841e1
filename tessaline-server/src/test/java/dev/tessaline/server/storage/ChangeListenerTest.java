package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.store.WriteKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangeListenerTest {
    @TempDir
    Path directory;

    private final List<Write> writes = new ArrayList<>();

    private record Write(long token, long fingerprint, long position, long cursorPosition) {}

    @Test
    void reportsWhatTheChangeLogLists() throws IOException {
        try (var store = openStore()) {
            store.writeAll(TestStore.createRecords(0, 3, 10));
            ChangeCursor start = store.session.getChangeCursor();
            assertThat(writes).hasSize(3).allMatch(write -> write.position < start.position());
            writes.clear();
            List<KeyedValue> records = List.of(
                    new KeyedValue(Key.of("k".repeat(300)), VersionedValue.createTombstone(new Version(5, 6))),
                    new KeyedValue(
                            Key.of("report"),
                            new VersionedValue(new Version(5000, WriteKind.REPORT.createWriteId(7)), new byte[1], 99)));

            store.writeAll(TestStore.createRecords(0, 3, 10));
            store.writeAll(records);

            List<RecordHeader> headers =
                    records.stream().map(KeyedValue::getHeader).toList();
            assertThat(writes).zipSatisfy(headers, (write, header) -> {
                assertThat(write.token).isEqualTo(header.key().getToken());
                assertThat(write.fingerprint).isEqualTo(header.computeFingerprint());
                assertThat(store.readChanges(new ChangeCursor(start.epochId(), write.cursorPosition), RangeSet.ALL, 10))
                        .contains(header);
            });
            assertThat(readReportedChanges(store)).isEqualTo(headers);
        }
    }

    @Test
    void restoredReportsWithEqualHeadersHaveDifferentFingerprints() throws IOException {
        var version = new Version(1001, WriteKind.REPORT.createWriteId(0));
        try (var store = openStore()) {
            store.write(Key.of("report"), new VersionedValue(version, new byte[] {1}, 0));
            store.write(Key.of("report"), new VersionedValue(version, new byte[] {2}, 0));

            assertThat(writes).extracting(Write::fingerprint).hasSize(2).doesNotHaveDuplicates();
        }
    }

    @Test
    void restoredReportsWhoseWriteIdsAndExpiriesDifferInTheSameBitHaveDifferentFingerprints() throws IOException {
        long expiresAtMillis = 1L << 42;
        try (var store = openStore()) {
            for (int bit = 0; bit < 2; bit++) {
                var version = new Version(1001, WriteKind.REPORT.createWriteId(bit));
                store.write(Key.of("report"), new VersionedValue(version, new byte[1], expiresAtMillis + bit));
            }

            assertThat(writes).extracting(Write::fingerprint).hasSize(2).doesNotHaveDuplicates();
        }
    }

    @Test
    void reportsTheMergedRecordOfEachHigherPromise() throws IOException {
        Key key = Key.of("key");
        VersionedValue value = TestStore.createValue(5, 10);
        try (var store = openStore()) {
            store.write(key, value);
            writes.clear();
            for (int timestamp : new int[] {7, 6, 8}) {
                store.write(key, VersionedValue.createPlaceholder(new Version(timestamp, 1)));
            }

            List<RecordHeader> expected = Stream.of(new Version(7, 1), new Version(8, 1))
                    .map(promise ->
                            new KeyedValue(key, value.withExtension(RecordExtension.ofPromise(promise))).getHeader())
                    .toList();
            assertThat(readReportedChanges(store)).isEqualTo(expected);
            assertThat(writes)
                    .extracting(Write::fingerprint)
                    .isEqualTo(expected.stream()
                            .map(RecordHeader::computeFingerprint)
                            .toList());
        }
    }

    @Test
    void readsNoChangeThatTheLogHasDropped() throws IOException {
        try (var store = openStore()) {
            ChangeCursor start = store.session.getChangeCursor();
            for (int index = 0; store.readChanges(start, RangeSet.ALL, 1000) != null; index += 10) {
                store.writeAll(TestStore.createRecords(index, 10, 100_000));
            }

            assertThat(readReportedChanges(store)).isNull();
        }
    }

    private TestStore openStore() throws IOException {
        var store = new TestStore(directory);
        store.session.setChangeListener((token, fingerprint, position, cursorPosition) ->
                writes.add(new Write(token, fingerprint, position, cursorPosition)));
        return store;
    }

    private List<RecordHeader> readReportedChanges(TestStore store) {
        return TestStore.query(callback -> store.session.readChangesAt(
                writes.stream().mapToLong(Write::position).toArray(), callback));
    }
}
