package dev.tessaline.server.backup.format;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.util.List;

/**
 * One backup.
 *
 * @param startTime in ISO 8601, by the clock of the command
 * @param writtenBytes the size of the files that this backup added to the store
 * @param parts in token order; they cover the ring, unless there are none
 */
public record Manifest(String id, String clusterId, String startTime, long writtenBytes, List<PartSummary> parts) {
    private static final int MAX_BYTES = 1 << 30;

    public Manifest {
        long nextToken = Long.MIN_VALUE;
        for (PartSummary part : parts) {
            if (part.tokens().first() != nextToken) {
                throw new IllegalArgumentException("expected a part from token %d, got %s".formatted(nextToken, part));
            }
            nextToken = part.tokens().last() + 1;
        }
        if (nextToken != Long.MIN_VALUE) {
            throw new IllegalArgumentException("expected a part from token %d, got none".formatted(nextToken));
        }
    }

    public static Manifest read(ObjectStore store, FileNames.Stage stage, String id) throws IOException {
        Manifest manifest = Documents.readDocument(store, stage.getFileName(id), MAX_BYTES, null, Manifest.class);
        if (!id.equals(manifest.id)) {
            throw new DamagedFileException(stage.getFileName(id), "belongs to another backup");
        }
        return manifest;
    }

    public void write(ObjectStore store, FileNames.Stage stage) throws IOException {
        Documents.writeDocument(store, stage.getFileName(id), getFormatVersion(), this);
    }

    public int getFormatVersion() {
        return parts.stream().mapToInt(PartSummary::formatVersion).max().orElse(BackupFormat.FIRST);
    }

    public long getKeyCount() {
        return parts.stream().mapToLong(PartSummary::keyCount).sum();
    }

    public long getRecordBytes() {
        return parts.stream().mapToLong(PartSummary::recordBytes).sum();
    }

    /** Returns the parts that overlap {@code range}. */
    public List<PartSummary> findParts(TokenRange range) {
        return parts.isEmpty() ? parts : parts.subList(findPartIndex(range.first()), findPartIndex(range.last()) + 1);
    }

    /** Returns the last token of the part that contains {@code token}. */
    public long getPartEnd(long token) {
        return parts.get(findPartIndex(token)).tokens().last();
    }

    private int findPartIndex(long token) {
        int low = 0;
        for (int high = parts.size() - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (parts.get(middle).tokens().last() < token) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
