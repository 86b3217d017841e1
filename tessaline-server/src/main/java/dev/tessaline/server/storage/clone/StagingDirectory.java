package dev.tessaline.server.storage.clone;

import dev.tessaline.core.store.StoreFile;
import dev.tessaline.server.storage.cold.RocksLogFile;
import dev.tessaline.server.storage.directory.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies of another node's files, in {@code directory}, or for exports in {@code exportDirectory}.
 * Only a verification tells whether one is complete, so
 * there is no other state to recover after a crash. Every method blocks. Thread-safe.
 */
public record StagingDirectory(ChunkIo io, Path directory, Path exportDirectory) {
    private static final Logger LOGGER = LoggerFactory.getLogger(StagingDirectory.class);

    public void retainFiles(List<StoreFile> files) throws IOException {
        Set<Path> retainedPaths = files.stream().map(this::getPath).collect(Collectors.toSet());
        try (Stream<Path> paths = Files.list(Files.createDirectories(directory))) {
            for (Path path : paths.toList()) {
                if (!retainedPaths.contains(path)) {
                    Directories.deleteRecursively(path);
                }
            }
        }
    }

    public long measureBytes() throws IOException {
        if (Files.notExists(directory)) {
            return 0;
        }
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.mapToLong(path -> path.toFile().length()).sum();
        }
    }

    public void deleteFiles() throws IOException {
        Directories.deleteRecursively(directory);
    }

    public void writeChunk(StoreFile file, long offset, byte[] bytes) throws IOException {
        if (offset == 0) {
            Files.createDirectories(getPath(file).getParent());
        }
        io.writeChunk(getPath(file), offset, bytes, 0, bytes.length);
    }

    /** Syncs the copy of {@code file} and returns true if it is intact. Otherwise it deletes the copy. */
    public boolean verifyFile(StoreFile file) throws IOException {
        Path path = getPath(file);
        if (Files.exists(path) && Files.size(path) == file.sizeBytes()) {
            try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                channel.force(true);
                verifyChecksums(file);
                return true;
            } catch (IOException e) {
                LOGGER.warn("The received copy of {} is invalid, and is fetched again: {}", file.name(), e.toString());
            }
        }
        Files.deleteIfExists(path);
        return false;
    }

    public Path getPath(StoreFile file) {
        return (file.isExportFile() ? exportDirectory : directory)
                .resolve("%x-%x-%s".formatted(file.version(), file.sizeBytes(), file.name()));
    }

    /** One thread reads all these files, so it uses the page cache for its read-ahead. */
    void readChanges(StoreFile file, ChangeFile.BlockConsumer consumer) throws IOException {
        try (InputStream stream = Files.newInputStream(getPath(file))) {
            ChangeFile.readBlocks(stream, file.sizeBytes(), consumer);
        }
    }

    private void verifyChecksums(StoreFile file) throws IOException {
        if (ChangeFile.isChangeFile(file.name())) {
            try (InputStream stream = io.openStream(getPath(file))) {
                ChangeFile.readBlocks(stream, file.sizeBytes(), _ -> {});
            }
        } else if (SnapshotInstaller.isManifest(file.name())) {
            new RocksLogFile(getPath(file)).checkValidUpTo(file.sizeBytes());
        } else {
            io.verifyTableOrBlob(getPath(file));
        }
    }
}
