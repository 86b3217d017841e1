package dev.tessaline.server.storage.clone;

import dev.tessaline.core.store.StoreFile;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.Directories;
import dev.tessaline.server.storage.directory.DiskSpace;
import dev.tessaline.server.storage.directory.IoFutures;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The source's side of a clone: its table files, and at most one snapshot in {@code directory}. Every method blocks. Any
 * thread may read, and one at a time creates and deletes the snapshot.
 */
public record StoreSnapshot(
        RecordDatabase records, ChunkIo io, Path directory, Path exportDirectory, Executor checkpointThread) {
    /** A source is one of two remaining copies, so its snapshot must not fill its disk. */
    private static final long MIN_FREE_BYTES = 256L << 20;

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    public List<StoreFile> listTableFiles() throws IOException {
        return describeFiles(records.cold().listLiveFiles().stream()
                .filter(StoreSnapshot::isTableOrBlob)
                .toList());
    }

    /** Replaces the snapshot and lists its files, unless {@code cancellationCheck} throws. */
    public List<StoreFile> createSnapshot(DiskSpace.Action cancellationCheck) throws IOException {
        deleteSnapshot();
        Files.createDirectory(directory);
        var export = new LogExport(records, io, directory, () -> {
            cancellationCheck.run();
            checkFreeSpace();
        });
        export.writeFiles();
        IoFutures.runOn(checkpointThread, () -> {
            records.applyErasures();
            records.cold().linkFiles(getLinkDirectory());
            export.checkMatchesTables();
        });
        try (Stream<Path> files = Files.walk(directory)) {
            return describeFiles(files.filter(file -> isTableOrBlob(file)
                            || ChangeFile.isChangeFile(file.toString())
                            || SnapshotInstaller.isManifest(file.getFileName().toString()))
                    .toList());
        }
    }

    public void deleteSnapshot() throws IOException {
        Directories.deleteRecursively(directory);
    }

    /** Returns null if neither the tables, the snapshot nor an export has {@code file}. */
    public byte @Nullable [] readChunk(StoreFile file, long offset, int maxBytes) throws IOException {
        List<Path> parents = file.isExportFile()
                ? List.of(exportDirectory)
                : List.of(records.cold().getDirectory(), getLinkDirectory(), directory);
        for (Path parent : parents) {
            Path path = parent.resolve(file.name());
            try {
                if (file.equals(describeFile(path))) {
                    byte[] bytes = io.readChunk(path, offset, maxBytes);
                    // RocksDB renames a file before it truncates it for the deletion.
                    if (file.equals(describeFile(path))) {
                        return bytes;
                    }
                }
            } catch (NoSuchFileException _) {
                // A compaction has deleted the file, but the snapshot may have a link.
            }
        }
        return null;
    }

    /** Throws {@link CorruptionException} if the tables have {@code file}, and a checksum in it is wrong. */
    public void verifyTableFile(StoreFile file) throws IOException {
        Path path = records.cold().getDirectory().resolve(file.name());
        if (!isTableOrBlob(path) || !file.equals(describeFile(path))) {
            return;
        }
        try {
            io.verifyTableOrBlob(path);
        } catch (IOException e) {
            // RocksDB truncates a file that a compaction has replaced meanwhile.
            if (file.equals(describeFile(path))
                    && records.cold().listLiveFiles().contains(path)) {
                throw e;
            }
        }
    }

    private Path getLinkDirectory() {
        return directory.resolve("tables");
    }

    void checkFreeSpace() throws IOException {
        long freeBytes = Files.getFileStore(exportDirectory).getUsableSpace();
        long requiredBytes = MIN_FREE_BYTES + records.cold().estimateCompactionBytes();
        if (freeBytes < requiredBytes) {
            throw new IOException(
                    "a snapshot must leave %d bytes free, but %d are".formatted(requiredBytes, freeBytes));
        }
    }

    private static boolean isTableOrBlob(Path file) {
        return file.toString().endsWith(".sst") || file.toString().endsWith(".blob");
    }

    static List<StoreFile> describeFiles(List<Path> paths) throws IOException {
        List<StoreFile> files = new ArrayList<>();
        for (Path path : paths) {
            StoreFile file = describeFile(path);
            if (file != null) {
                files.add(file);
            }
        }
        return files;
    }

    /**
     * A name recurs on other nodes and after a rollback of the disk, but not with the same inode and modification time.
     * All links of a file share those. Returns null if the file does not exist.
     */
    private static @Nullable StoreFile describeFile(Path path) throws IOException {
        try {
            Map<String, Object> attributes = Files.readAttributes(path, "unix:size,ino,lastModifiedTime");
            FileTime time = (FileTime) Objects.requireNonNull(attributes.get("lastModifiedTime"));
            return new StoreFile(
                    path.getFileName().toString(),
                    (Long) Objects.requireNonNull(attributes.get("size")),
                    time.to(TimeUnit.NANOSECONDS)
                            + HASH_MULTIPLIER * (Long) Objects.requireNonNull(attributes.get("ino")));
        } catch (NoSuchFileException e) {
            return null;
        }
    }
}
