package dev.tessaline.server.backup.format;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.server.backup.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the records of a range that the files of the previous backup already hold. A record is identified by its
 * {@linkplain PartWriter#computeFingerprint fingerprint}, so no clock and no change log is involved. Confined to one thread.
 *
 * <p>Old files are compacted by not reusing them: the backup then writes their remaining records again.
 */
final class ReusedFiles {
    /** Bounds the indexes in memory, and the number of small files that a restore reads. */
    static final int MAX_SOURCE_BACKUP_COUNT = 16;

    private static final Logger LOGGER = LoggerFactory.getLogger(ReusedFiles.class);

    private final ObjectStore store;
    private final TokenRange range;
    private final Queue<DataFile> unopenedFiles = new ArrayDeque<>();
    private final List<IndexCursor> cursors = new ArrayList<>();
    private final List<Part.FileUse> uses = new ArrayList<>();

    ReusedFiles(ObjectStore store, TokenRange range, List<PartSummary> previousParts) throws IOException {
        this.store = store;
        this.range = range;
        List<Part.FileUse> previousUses = new ArrayList<>();
        for (PartSummary part : previousParts) {
            try {
                previousUses.addAll(Part.read(store, part).findFiles(range));
            } catch (DamagedFileException damage) {
                logDamage(damage);
            }
        }
        unopenedFiles.addAll(selectFiles(previousUses));
    }

    /** Returns the size of the stored record of {@code header}, or 0 if there is none. Tokens must not descend. */
    int useRecord(RecordHeader header, long fingerprint) throws IOException {
        long token = header.key().getToken();
        advanceTo(token);
        int sizeBytes = 0;
        for (int index = 0; index < cursors.size() && sizeBytes == 0; index++) {
            sizeBytes = cursors.get(index).useRecord(token, fingerprint);
        }
        return sizeBytes;
    }

    /** Returns the files with a used record, in the order of a {@link Part}. */
    List<Part.FileUse> finishFiles(TokenRange partRange) {
        cursors.forEach(cursor -> uses.add(cursor.describeUse(partRange)));
        Comparator<DataFile> order = Comparator.comparing(DataFile::getBackupId, FileNames.ID_ORDER)
                .thenComparingLong(file -> file.tokens().first());
        return uses.stream()
                .filter(use -> use.usedBytes() > 0)
                .sorted(Comparator.comparing(Part.FileUse::file, order))
                .toList();
    }

    /** Selects the files that were at least half in use, from the backups that contribute most. */
    private static List<DataFile> selectFiles(List<Part.FileUse> previousUses) {
        Map<String, List<Part.FileUse>> usesByBackup = previousUses.stream()
                .filter(use -> use.usedBytes() >= use.obsoleteBytes())
                .collect(Collectors.groupingBy(use -> use.file().getBackupId()));
        return usesByBackup.values().stream()
                .sorted(Comparator.comparingLong(group ->
                        -group.stream().mapToLong(Part.FileUse::usedBytes).sum()))
                .limit(MAX_SOURCE_BACKUP_COUNT)
                .flatMap(List::stream)
                .map(Part.FileUse::file)
                .distinct()
                .sorted(Comparator.comparingLong(file -> file.tokens().first()))
                .toList();
    }

    private void advanceTo(long token) throws IOException {
        for (int index = cursors.size() - 1; index >= 0; index--) {
            if (cursors.get(index).endsBefore(token)) {
                uses.add(cursors.remove(index).describeUse(range));
            }
        }
        while (!unopenedFiles.isEmpty() && unopenedFiles.element().tokens().first() <= token) {
            DataFile file = unopenedFiles.remove();
            try {
                if (token <= file.tokens().last()) {
                    cursors.add(new IndexCursor(store, file));
                }
            } catch (DamagedFileException damage) {
                logDamage(damage);
            }
        }
    }

    private static void logDamage(DamagedFileException damage) {
        LOGGER.warn(
                "The previous backup is damaged, so this one writes the affected records again: {}",
                damage.getMessage());
    }
}
