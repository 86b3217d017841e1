package dev.tessaline.server.backup.format;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;

/**
 * The records of one range in one backup. Each key is used from exactly one file, so a deleted key needs no marker: no
 * record of it is used.
 *
 * @param files in the order of the backups that wrote them, then in key order
 */
public record Part(List<FileUse> files) {
    private static final int MAX_BYTES = 32 << 20;

    /**
     * The records of one data file that belong to the part.
     *
     * @param unusedRecords a little-endian bitmap of record indexes, in Base64
     * @param obsoleteBytes the size of the unused records within the part's range
     */
    public record FileUse(DataFile file, String unusedRecords, long usedBytes, long obsoleteBytes) {
        static FileUse of(DataFile file, BitSet unusedRecords, long usedBytes, long obsoleteBytes) {
            return new FileUse(
                    file, Base64.getEncoder().encodeToString(unusedRecords.toByteArray()), usedBytes, obsoleteBytes);
        }

        BitSet decodeUnusedRecords() {
            return BitSet.valueOf(Base64.getDecoder().decode(unusedRecords));
        }
    }

    public static Part read(ObjectStore store, PartSummary summary) throws IOException {
        Part part = Documents.readDocument(store, summary.name(), MAX_BYTES, summary.checksum(), Part.class);
        // A summary without a checksum has only these to tell its part from another valid one.
        if (part.files.stream().mapToLong(FileUse::usedBytes).sum() != summary.recordBytes()
                || part.findFiles(summary.tokens()).size() != part.files.size()) {
            throw new DamagedFileException(summary.name(), "has the contents of another part");
        }
        return part;
    }

    /** Returns the files that may have a record in {@code range}. */
    public List<FileUse> findFiles(TokenRange range) {
        return files.stream()
                .filter(use -> use.file.tokens().intersect(range) != null)
                .toList();
    }
}
