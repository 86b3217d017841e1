package dev.tessaline.server.storage.directory;

import java.io.IOException;
import java.nio.file.Path;

/** Stored data is damaged or missing. The message names the file. */
public final class CorruptionException extends IOException {
    public CorruptionException(Path path, String detail) {
        super("corrupt data in %s: %s".formatted(path, detail));
    }
}
