package dev.tessaline.server.storage.directory;

import java.io.IOException;
import java.nio.file.Path;

/** Stored data is damaged or missing. The message names the file. */
public final class CorruptionException extends IOException {
    private final transient Path path;

    public CorruptionException(Path path, String detail) {
        super("corrupt data in %s: %s".formatted(path, detail));
        this.path = path;
    }

    boolean isWithin(Path directory) {
        return path.startsWith(directory);
    }
}
