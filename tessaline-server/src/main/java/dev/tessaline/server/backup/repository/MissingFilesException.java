package dev.tessaline.server.backup.repository;

import dev.tessaline.server.backup.format.PartSummary;
import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.Set;

/** Files that the nodes wrote for a backup are not in the store. The backup is still started, so its parts may be written again. */
public final class MissingFilesException extends IOException {
    private final transient Set<PartSummary> parts;

    MissingFilesException(String backupId, Map<PartSummary, String> problems) {
        super("%d ranges of backup %s lack a file that was written, so the location was unmounted or changed: %s"
                .formatted(problems.size(), backupId, Collections.min(problems.values())));
        this.parts = Set.copyOf(problems.keySet());
    }

    public Set<PartSummary> getParts() {
        return parts;
    }
}
