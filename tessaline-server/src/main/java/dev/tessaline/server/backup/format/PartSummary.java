package dev.tessaline.server.backup.format;

import dev.tessaline.core.ring.TokenRange;
import org.jspecify.annotations.Nullable;

/**
 * A manifest's entry for one {@link Part}.
 *
 * @param keyCount the records that are neither tombstones nor reservations
 * @param recordBytes the encoded size of all records
 * @param checksum that of the part's file; null if release 0.5.0 or earlier wrote the part or the manifest
 */
public record PartSummary(
        String name,
        TokenRange tokens,
        long keyCount,
        long recordBytes,
        @Nullable String checksum) {
    public PartSummary {
        var _ = FileNames.getBackupId(name);
    }
}
