package dev.tessaline.server.backup.format;

import dev.tessaline.core.ring.TokenRange;
import org.jspecify.annotations.Nullable;

/**
 * A manifest's entry for one {@link Part}.
 *
 * @param keyCount the records that are neither tombstones nor hidden records
 * @param recordBytes the encoded size of all records
 * @param checksum that of the part's file; null if release 0.5.0 or earlier wrote the part or the manifest
 * @param formatVersion the {@link BackupFormat} of the part, which releases before 0.7.0 omit
 */
public record PartSummary(
        String name,
        TokenRange tokens,
        long keyCount,
        long recordBytes,
        @Nullable String checksum,
        int formatVersion) {
    public PartSummary {
        var _ = FileNames.getBackupId(name);
        formatVersion = Math.max(formatVersion, BackupFormat.FIRST);
    }
}
