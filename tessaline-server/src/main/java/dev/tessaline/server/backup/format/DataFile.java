package dev.tessaline.server.backup.format;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Arguments;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;

/**
 * Describes a file of records in key order. The index lets a later backup find unchanged records without reading them.
 *
 * <pre>
 * file:        formatVersion:1 record* indexEntry*
 * record:      token:8 keyLength:varint key timestamp:8 writeId:8 [extensionCode:varint extension] valueLength+1:varint [value expiry:varint]
 * indexEntry:  token:8 fingerprint:8 recordSize:varint
 * </pre>
 *
 * @param tokens from the first record to the last
 * @param checksum XXH3 of the whole file
 */
public record DataFile(
        String name,
        TokenRange tokens,
        int recordCount,
        int sizeBytes,
        int indexOffset,
        long checksum,
        long indexChecksum) {
    static final int MAX_RECORD_COUNT = 1 << 15;
    private static final int MAX_BYTES = 32 << 20;

    public DataFile {
        var _ = FileNames.getBackupId(name);
        Arguments.checkRange("recordCount", recordCount, 1, MAX_RECORD_COUNT);
        Arguments.checkRange("sizeBytes", sizeBytes, 1, MAX_BYTES);
        Arguments.checkRange("indexOffset", indexOffset, 1, sizeBytes);
    }

    /** Returns the whole file, after checking it. */
    public byte[] readContents(ObjectStore store) throws IOException {
        return readSuffix(store, 0, checksum);
    }

    byte[] readIndex(ObjectStore store) throws IOException {
        return readSuffix(store, indexOffset, indexChecksum);
    }

    String getBackupId() {
        return FileNames.getBackupId(name);
    }

    private byte[] readSuffix(ObjectStore store, int offset, long expectedChecksum) throws IOException {
        byte[] contents = Documents.readFile(store, name, offset, sizeBytes - offset + 1);
        if (contents.length != sizeBytes - offset) {
            throw new DamagedFileException(name, "does not have its size of %d bytes".formatted(sizeBytes));
        }
        if (Documents.computeChecksum(contents, 0, contents.length) != expectedChecksum) {
            throw new DamagedFileException(name, "does not match its checksum");
        }
        return contents;
    }
}
