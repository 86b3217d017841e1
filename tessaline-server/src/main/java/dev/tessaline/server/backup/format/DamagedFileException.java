package dev.tessaline.server.backup.format;

import dev.tessaline.server.backup.store.ArchivedFileException;
import java.io.IOException;

/** A file of a backup is missing, archived, or not what was written. */
public final class DamagedFileException extends IOException {
    public DamagedFileException(String fileName, String problem) {
        super("%s %s".formatted(fileName, problem));
    }

    DamagedFileException(ArchivedFileException cause) {
        super(cause.getMessage(), cause);
    }

    /** Returns whether the file is only unreadable until the operator retrieves it. */
    public boolean isArchived() {
        return getCause() instanceof ArchivedFileException;
    }
}
