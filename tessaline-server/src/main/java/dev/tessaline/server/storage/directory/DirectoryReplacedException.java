package dev.tessaline.server.storage.directory;

import java.io.IOException;
import java.nio.file.Path;

/** A path of an open data directory leads elsewhere now. Nothing is known about the files there, so none may be changed. */
public final class DirectoryReplacedException extends IOException {
    DirectoryReplacedException(Path path) {
        super(
                "%s is no longer what this process opened, as after a mount or an unmount; start the node again once its volume is mounted"
                        .formatted(path));
    }
}
