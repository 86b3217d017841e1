package dev.tessaline.server.backup.store;

import java.io.IOException;

/** A file exists, but the store has archived it, and serves it only after the operator has retrieved it. */
public final class ArchivedFileException extends IOException {
    public ArchivedFileException(String fileName) {
        super(fileName + " is archived; retrieve it in the store first");
    }
}
