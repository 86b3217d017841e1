package dev.tessaline.server.storage.directory;

import java.io.IOException;
import java.nio.file.Path;

/** Stored data is damaged or missing. The message names the file. */
public final class CorruptionException extends IOException {
    private final transient Path path;
    private final boolean missingFile;

    public CorruptionException(Path path, String detail) {
        this(path, detail, false);
    }

    private CorruptionException(Path path, String detail, boolean missingFile) {
        super("corrupt data in %s: %s".formatted(path, detail));
        this.path = path;
        this.missingFile = missingFile;
    }

    /** For a file that is absent or incomplete at its path now. It may be back by the next opening, which therefore looks for itself. */
    public static CorruptionException createForMissingFile(Path path, String detail) {
        return new CorruptionException(path, detail, true);
    }

    public boolean isMissingFile() {
        return missingFile;
    }

    boolean isWithin(Path directory) {
        return path.startsWith(directory);
    }
}
