package dev.tessaline.server.storage.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.core.store.Version;
import dev.tessaline.core.store.VersionedValue;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDBException;

/** The expected bytes follow the documented layouts. Those of a record without an extension are valid in data format 5. */
class RecordLayoutTest {
    private static final Key KEY = new Key(1, new byte[] {0x6b});
    private static final VersionedValue VALUE =
            new VersionedValue(new Version(2, 3), new byte[] {0x76}, VersionedValue.NO_EXPIRY);
    private static final VersionedValue PREPARED_VALUE =
            VALUE.withExtension(RecordExtension.ofPromise(new Version(4, 5)));
    private static final String EXTENSION =
            HexFormat.of().formatHex(PREPARED_VALUE.extension().toBytes());
    private static final String ENTRY_FIELDS =
            "0100000000000000" + "0200000000000000" + "0300000000000000" + "0000000000000000" + "6b";
    private static final String ROW_FIELDS = "0000000000000002" + "0000000000000003" + "0000000000000000";

    @Test
    void aRecordWithoutAnExtensionKeepsItsBytes() throws RocksDBException {
        assertThat(encodeEntry(VALUE)).isEqualTo(padEntry("01000000" + "0100" + "0000" + ENTRY_FIELDS + "76"));
        assertThat(encodeRows(VALUE)).isEqualTo(Map.of(ColdFamily.RECORDS, "00" + ROW_FIELDS + "76"));
    }

    /** A promise takes 17 bytes, which the flags of an entry hold as 0x220. */
    @Test
    void anExtensionPrecedesTheValue() throws RocksDBException {
        assertThat(encodeEntry(PREPARED_VALUE))
                .isEqualTo(padEntry("01000000" + "0100" + "2002" + ENTRY_FIELDS + EXTENSION + "76"));
        String header = "04" + ROW_FIELDS + "0011" + EXTENSION;
        assertThat(encodeRows(PREPARED_VALUE))
                .isEqualTo(Map.of(
                        ColdFamily.RECORDS,
                        header + "76",
                        ColdFamily.PURGE_CANDIDATES,
                        header,
                        ColdFamily.CHECKPOINT,
                        ""));
    }

    private static String padEntry(String hexadecimal) {
        return hexadecimal + "0".repeat(2 * 128 - hexadecimal.length());
    }

    private static String encodeEntry(VersionedValue value) {
        var bytes = new byte[256];
        Arrays.fill(bytes, (byte) -1);
        MemorySegment memory = MemorySegment.ofArray(bytes);
        LogEntry.write(memory, 0, RecordBuffer.of(KEY, value), value.value(), 0, false);
        return HexFormat.of().formatHex(bytes, 0, LogEntry.getSizeBytes(memory, 0));
    }

    private static Map<ColdFamily, String> encodeRows(VersionedValue value) throws RocksDBException {
        Map<ColdFamily, String> rows = new EnumMap<>(ColdFamily.class);
        RowCodec.encodeRows(
                value, (family, row) -> rows.put(family, HexFormat.of().formatHex(row)));
        return rows;
    }
}
