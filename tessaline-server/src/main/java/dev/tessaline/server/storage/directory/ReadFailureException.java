package dev.tessaline.server.storage.directory;

import java.io.IOException;
import java.nio.file.Path;

/** A read of a file failed. Only a {@link BadBlockCheck} can tell whether the data is lost, or unreadable for now. */
public final class ReadFailureException extends IOException {
    private final transient Path file;
    private final long offset;
    private final long lengthBytes;

    public ReadFailureException(Path file, long offset, long lengthBytes, String message, Exception cause) {
        super(message, cause);
        this.file = file;
        this.offset = offset;
        this.lengthBytes = lengthBytes;
    }

    Path getFile() {
        return file;
    }

    long getOffset() {
        return offset;
    }

    long getLengthBytes() {
        return lengthBytes;
    }
}
