package dev.tessaline.server.storage.directory;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** File operations that survive a power loss once they return. */
public final class DurableFiles {
    private DurableFiles() {}

    /**
     * Atomically replaces {@code file} with a new file.
     *
     * @param pathCheck throws if the path has led to another directory. After a later mount, the rename finds no temporary file.
     */
    static void replaceFile(Path file, byte[] contents, DiskSpace.Action pathCheck) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.deleteIfExists(temporaryFile);
        Files.createFile(temporaryFile);
        Files.write(temporaryFile, contents, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        pathCheck.run();
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        syncParentDirectory(file);
    }

    /** Creates the absolute path {@code directory} and its missing parents. */
    public static void createDirectories(Path directory) throws IOException {
        if (!Files.exists(directory)) {
            createDirectories(Objects.requireNonNull(directory.getParent()));
            syncParentDirectory(Files.createDirectory(directory));
        }
    }

    /** Makes the creation, renaming or deletion of {@code path} durable. */
    public static void syncParentDirectory(Path path) throws IOException {
        Path parent = Objects.requireNonNull(path.toAbsolutePath().getParent());
        try (FileChannel channel = FileChannel.open(parent, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
