package dev.tessaline.server.storage.directory;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A write was refused, or failed, for lack of disk space. */
public final class DiskFullException extends IOException {
    public DiskFullException(Path directory, @Nullable Exception cause) {
        super("the disk of %s is full; free disk space".formatted(directory), cause);
    }
}
