package dev.tessaline.server.storage.cold;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.format.ColdFamily;
import dev.tessaline.server.storage.format.RowCodec;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

class ColdSnapshotTest {
    private static final int VALUE_BYTES = 100_000;

    @TempDir
    Path directory;

    /** Releases before 0.5.0 wrote no length, and an export compresses the value without changing that row. */
    @Test
    void aCompressedValueHasItsFullLengthIfItsRecordHasNone() throws IOException, RocksDBException {
        Key key = Key.of("large");
        var value = new VersionedValue(new Version(1, 1), new byte[VALUE_BYTES], VersionedValue.NO_EXPIRY);
        RocksDatabase.loadNativeLibrary(directory);
        try (var store = new ColdStore(
                        directory.resolve("tables"), new StorageSettings(StorageSettings.MIN_MEMORY_BYTES));
                var options = new ColdOptions(new StorageSettings(StorageSettings.MIN_MEMORY_BYTES));
                var files = new TableFiles(directory.resolve("load"), options, true, true, false)) {
            RowCodec.encodeRows(
                    value,
                    (family, row) -> files.addRow(
                            family,
                            RowCodec.encodeKey(key),
                            family == ColdFamily.RECORDS ? Arrays.copyOf(row, RowCodec.FIXED_HEADER_BYTES) : row));
            files.finishFiles();
            store.ingestFiles(files, 0);
            RecordBuffer record = RecordBuffer.of(key, null);

            store.getReader().read(record, VALUE_BYTES / 2);
            assertThat(record.isValueLoaded()).isFalse();
            assertThat(record.getValueLength()).isEqualTo(VALUE_BYTES);

            store.getReader().read(record, VALUE_BYTES);
            assertThat(record.toRecord()).isEqualTo(value);
        }
    }
}
