package dev.tessaline.server.backup.store;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Files with names such as {@code backups/ID.manifest}. A completed write or deletion is durable, and every later read or
 * listing from any machine shows it. Every method blocks. Thread-safe.
 */
public interface ObjectStore extends AutoCloseable {
    /** Creates a file with the first {@code length} bytes of {@code contents}. It appears whole or not at all. */
    void writeFile(String name, byte[] contents, int length) throws IOException;

    /** Returns up to {@code maxLength} bytes from {@code offset}, or null if the file does not exist. */
    byte @Nullable [] readFile(String name, int offset, int maxLength) throws IOException;

    /** Returns the full names of the entries of {@code directory}. The name of a directory ends with a slash. */
    List<String> listDirectory(String directory) throws IOException;

    /** Deletes a file if it exists. */
    void deleteFile(String name) throws IOException;

    default boolean hasFile(String name) throws IOException {
        return readFile(name, 0, 1) != null;
    }

    @Override
    default void close() {}
}
