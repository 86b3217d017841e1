package dev.tessaline.server.storage.directory;

import java.nio.file.Path;

/**
 * Identifies the log and the tables that an {@link EpochFile} describes, since feature level 6. Positions alone do not,
 * because every history starts at 0.
 *
 * @param logSalt the salt of the log's frames, or {@link #UNKNOWN_ID}
 * @param tablesId a random number in the tables' checkpoint row, or {@link #UNKNOWN_ID}
 */
public record RecordIds(long logSalt, long tablesId) {
    public static final long UNKNOWN_ID = 0;
    public static final RecordIds UNKNOWN = new RecordIds(UNKNOWN_ID, UNKNOWN_ID);

    /** Throws for the metadata, which keeps the records for a recovery, if a known id differs from that of {@code found}. */
    public void checkMatch(RecordIds found, DataDirectory directory) throws CorruptionException {
        checkId(logSalt, found.logSalt, directory, directory.getLogFile());
        checkId(tablesId, found.tablesId, directory, directory.getTablesDirectory());
    }

    private static void checkId(long expectedId, long foundId, DataDirectory directory, Path path)
            throws CorruptionException {
        if (expectedId != UNKNOWN_ID && foundId != UNKNOWN_ID && expectedId != foundId) {
            throw new CorruptionException(
                    directory.getMetadataDirectory(),
                    "it does not describe %s, which is of another node or from before a rebuild".formatted(path));
        }
    }
}
