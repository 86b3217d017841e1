package dev.tessaline.server.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Stored data is damaged or missing. The message names the file. */
public final class CorruptionException extends IOException {
    CorruptionException(Path path, String detail) {
        super("corrupt data in %s: %s".formatted(path, detail));
    }
}
