package dev.tessaline.server.backup.format;

import java.io.IOException;

/** A file of a backup is missing, or is not what was written. */
public final class DamagedFileException extends IOException {
    public DamagedFileException(String fileName, String problem) {
        super("%s %s".formatted(fileName, problem));
    }
}
