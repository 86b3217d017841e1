package dev.tessaline.server.backup.format;

import dev.tessaline.core.ring.TokenRange;

/**
 * A manifest's entry for one {@link Part}.
 *
 * @param keyCount the records that are not tombstones
 * @param recordBytes the encoded size of all records
 */
public record PartSummary(String name, TokenRange tokens, long keyCount, long recordBytes) {
    public PartSummary {
        var _ = FileNames.getBackupId(name);
    }
}
