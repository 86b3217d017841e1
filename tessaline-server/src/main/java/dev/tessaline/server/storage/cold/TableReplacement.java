package dev.tessaline.server.storage.cold;

import dev.tessaline.server.storage.directory.Directories;
import dev.tessaline.server.storage.directory.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/**
 * Replaces all files of the closed RocksDB instance in {@code directory}, which itself stays because descriptors pin it.
 * One rename commits the replacement, and every opening completes a committed one.
 */
record TableReplacement(Path directory) {
    private static final String COMMITTED_NAME = "REPLACEMENT";
    private static final String COMPLETED_NAME = "REPLACED";

    /** @param newDirectory a closed instance on the same file system, whose files are durable */
    void commitReplacement(Path newDirectory) throws IOException {
        DurableFiles.syncParentDirectory(
                Files.move(newDirectory, directory.resolve(COMMITTED_NAME), StandardCopyOption.ATOMIC_MOVE));
    }

    /** The new files are linked and not moved, so that a crash at any step allows the same steps again. */
    void completeReplacement() throws IOException {
        Path committed = directory.resolve(COMMITTED_NAME);
        Path completed = directory.resolve(COMPLETED_NAME);
        if (Files.exists(committed)) {
            for (Path oldFile : listFiles(directory)) {
                // The file manager of the closed instance may still be deleting its obsolete files.
                Files.deleteIfExists(oldFile);
            }
            for (Path newFile : listFiles(committed)) {
                Files.createLink(directory.resolve(newFile.getFileName()), newFile);
            }
            DurableFiles.syncParentDirectory(committed);
            DurableFiles.syncParentDirectory(Files.move(committed, completed, StandardCopyOption.ATOMIC_MOVE));
        }
        Directories.deleteRecursively(completed);
    }

    private static List<Path> listFiles(Path parent) throws IOException {
        try (Stream<Path> entries = Files.list(parent)) {
            return entries.filter(Files::isRegularFile).toList();
        }
    }
}
