package dev.tessaline.server.backup.format;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Decodes the records that a part uses from one data file. Confined to one thread. */
public final class DataFileReader {
    private final DataFile file;
    private final BitSet unusedRecords;
    private final WireReader reader;
    private int recordIndex;

    public DataFileReader(ObjectStore store, Part.FileUse use) throws IOException {
        file = use.file();
        unusedRecords = use.decodeUnusedRecords();
        reader = new WireReader(file.readContents(store), 0, file.indexOffset());
        // The checksum ties the file to its part, whose format is known.
        var _ = reader.readVarInt(BackupFormat.LATEST);
    }

    public boolean hasMoreRecords() {
        return recordIndex < file.recordCount();
    }

    public int getRemainingBytes() {
        return reader.getRemainingBytes();
    }

    /** Decodes about {@code byteCount} bytes, and returns the used records among them whose key passes {@code filter}. */
    public List<KeyedValue> readRecords(int byteCount, Predicate<Key> filter) {
        List<KeyedValue> records = new ArrayList<>();
        int endRemainingBytes = reader.getRemainingBytes() - byteCount;
        for (; hasMoreRecords() && reader.getRemainingBytes() > endRemainingBytes; recordIndex++) {
            KeyedValue record = KeyedValue.decode(reader);
            if (!unusedRecords.get(recordIndex) && filter.test(record.key())) {
                records.add(record);
            }
        }
        return records;
    }
}
