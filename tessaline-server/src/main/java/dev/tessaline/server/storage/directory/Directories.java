package dev.tessaline.server.storage.directory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Operations on directory trees. */
public final class Directories {
    private Directories() {}

    /** Deletes {@code path} with its contents, if it exists. Symbolic links are not followed. */
    public static void deleteRecursively(Path path) throws IOException {
        if (Files.exists(path)) {
            try (Stream<Path> entries = Files.walk(path)) {
                for (Path entry : entries.toList().reversed()) {
                    Files.delete(entry);
                }
            }
        }
    }
}
