package dev.tessaline.server.backup.store;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Files with names such as {@code backups/ID.manifest}. A completed write or deletion is durable, and every later read or
 * listing from any machine shows it. Every method blocks. Thread-safe.
 */
public interface ObjectStore extends AutoCloseable {
    /** Creates a file with the first {@code length} bytes of {@code contents}. It appears whole or not at all. */
    void writeFile(String name, byte[] contents, int length) throws IOException;

    /** Returns up to {@code maxLength} bytes from {@code offset}, or null if the file does not exist. It throws {@link ArchivedFileException} for an archived one. */
    byte @Nullable [] readFile(String name, int offset, int maxLength) throws IOException;

    /** Returns the size of each entry of {@code directory}, by full name. The name of a directory ends with a slash. */
    Map<String, Long> listSizes(String directory) throws IOException;

    /** Deletes a file if it exists. */
    void deleteFile(String name) throws IOException;

    default List<String> listDirectory(String directory) throws IOException {
        return List.copyOf(listSizes(directory).keySet());
    }

    /** Describes the rule, if any, by which the store makes old files unreadable. A backup must not reuse such files. */
    default Optional<String> findAgeLimit() throws IOException {
        return Optional.empty();
    }

    /** Throws if it is evident that this user cannot delete some file under {@code directory}. */
    default void checkDeletable(String directory) throws IOException {}

    default boolean hasFile(String name) throws IOException {
        try {
            return readFile(name, 0, 1) != null;
        } catch (ArchivedFileException _) {
            return true;
        }
    }

    @Override
    default void close() {}
}
