package dev.tessaline.server.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The layout of a data directory, its format version, and the lock that gives one process exclusive use of it. */
final class DataDirectory implements Closeable {
    private static final String FORMAT = "tessaline-data 1";
    private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

    private final Path root;
    private final FileChannel lockChannel;

    private DataDirectory(Path root, FileChannel lockChannel) {
        this.root = root;
        this.lockChannel = lockChannel;
    }

    /** Locks {@code path}, creating it if necessary, and checks its format version. */
    static DataDirectory open(Path path) throws IOException {
        if (Files.exists(path) && !Files.isDirectory(path)) {
            throw new IOException("data directory %s is not a directory".formatted(path));
        }
        Path root = Files.createDirectories(path).toRealPath();
        // Closing a second channel to the lock file would release the lock that this process holds through the first.
        if (LOCKED_PATHS.contains(root)) {
            throw createLockedError(root);
        }
        var directory = new DataDirectory(
                root, FileChannel.open(root.resolve("LOCK"), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        try {
            if (directory.lockChannel.tryLock() == null) {
                throw createLockedError(root);
            }
            LOCKED_PATHS.add(root);
            directory.checkFormat();
            return directory;
        } catch (IOException e) {
            directory.close();
            throw e;
        }
    }

    static boolean isDataDirectory(Path path) {
        return Files.isRegularFile(getFormatFile(path));
    }

    Path getRoot() {
        return root;
    }

    Path getMarkerFile() {
        return root.resolve("MARKER");
    }

    Path getMetadataDirectory() {
        return root.resolve("metadata");
    }

    Path getRecordsDirectory() {
        return root.resolve("records");
    }

    Path getTablesDirectory() {
        return getRecordsDirectory().resolve("tables");
    }

    Path getLogFile() {
        return getRecordsDirectory().resolve("ring.log");
    }

    /** Records corruption that was found at run time, for the next opening. */
    void writeDamageReport(CorruptionException cause) throws IOException {
        DurableFiles.replaceFile(
                getDamageReportFile(), _ -> (cause.getMessage() + "\n").getBytes(StandardCharsets.UTF_8));
    }

    boolean hasDamageReport() {
        return Files.exists(getDamageReportFile());
    }

    /** Moves the records, and then the damage report, to the {@code damaged} directory. */
    void quarantineRecords() throws IOException {
        quarantine(getRecordsDirectory());
        quarantine(getDamageReportFile());
    }

    /** Moves {@code path} to the {@code damaged} directory, in place of an earlier entry of the same name. */
    void quarantine(Path path) throws IOException {
        if (Files.exists(path)) {
            Path target = Files.createDirectories(root.resolve("damaged")).resolve(path.getFileName());
            deleteRecursively(target);
            Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.syncParentDirectory(path);
        }
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
        LOCKED_PATHS.remove(root);
    }

    private Path getDamageReportFile() {
        return root.resolve("DAMAGE");
    }

    private static Path getFormatFile(Path root) {
        return root.resolve("FORMAT");
    }

    private void checkFormat() throws IOException {
        Path file = getFormatFile(root);
        if (!Files.exists(file)) {
            DurableFiles.replaceFile(file, _ -> (FORMAT + "\n").getBytes(StandardCharsets.UTF_8));
            DurableFiles.syncParentDirectory(root);
        }
        String format = Files.readString(file, StandardCharsets.ISO_8859_1).strip();
        if (!format.equals(FORMAT)) {
            throw new IOException("%s names the format '%s', but this version reads '%s'; run the version that wrote it"
                    .formatted(file, format.replaceAll("\\P{Print}", "?"), FORMAT));
        }
    }

    private static IOException createLockedError(Path root) {
        return new IOException(
                "data directory %s is locked by a running node; stop that node or choose another --data-dir"
                        .formatted(root));
    }

    private static void deleteRecursively(Path path) throws IOException {
        if (Files.exists(path)) {
            try (Stream<Path> entries = Files.walk(path)) {
                for (Path entry : entries.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(entry);
                }
            }
        }
    }
}
