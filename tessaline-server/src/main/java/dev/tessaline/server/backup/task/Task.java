package dev.tessaline.server.backup.task;

import dev.tessaline.core.backup.KeyReplacer;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.backup.format.FileNames;
import dev.tessaline.server.backup.format.PartSummary;
import dev.tessaline.server.backup.store.StoreLocation;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The work of one node on one range.
 *
 * @param id identifies this attempt
 * @param parts those that overlap {@code tokens}; for CREATE, those of the previous backup
 * @param pattern the keys of REPLACE
 * @param selection for REPLACE
 */
public record Task(
        long id,
        Kind kind,
        StoreLocation location,
        String backupId,
        TokenRange tokens,
        List<PartSummary> parts,
        String pattern,
        KeyReplacer.@Nullable Selection selection) {
    /** What a task does. */
    public enum Kind {
        /** Writes a part for a prefix of the range. */
        CREATE,
        VERIFY,
        /** Loads the records into the node's own replica. */
        LOAD,
        /** Writes the matching records to all replicas. */
        REPLACE
    }

    public Task {
        Stream.of(kind, location, tokens, parts, pattern).forEach(Objects::requireNonNull);
        if (!FileNames.isBackupId(backupId)) {
            throw new IllegalArgumentException("backupId is not a backup id: " + backupId);
        }
    }

    /** Returns this task, for a node that may have run it in part already. */
    public Task asRepeated() {
        return selection == null
                ? this
                : new Task(id, kind, location, backupId, tokens, parts, pattern, selection.asRepeated());
    }
}
