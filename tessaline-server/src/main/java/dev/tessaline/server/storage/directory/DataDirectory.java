package dev.tessaline.server.storage.directory;

import dev.tessaline.core.messaging.FeatureLevel;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The layout of a data directory, its format version, and the lock that gives one process exclusive use of it. */
public final class DataDirectory implements Closeable {
    /**
     * The files of each format are valid in the later ones. The release of format 1 would repeat range erasures over ingested
     * tables. Each later format has the index of its {@link FeatureLevel}.
     */
    private static final List<String> FORMATS = List.of(
            "tessaline-data 1",
            "tessaline-data 2",
            "tessaline-data 3",
            "tessaline-data 4",
            "tessaline-data 5",
            "tessaline-data 6",
            "tessaline-data 7");

    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
    private static final String MODE_ATTRIBUTE = "unix:mode";
    private static final int GROUP_BITS = 0b111_000;
    private static final int OTHER_USER_BITS = 0b111;
    private static final String LOCK_NAME = "LOCK";
    private static final String DAMAGED_NAME = "damaged";
    private static final Set<Path> LOCKED_PATHS = ConcurrentHashMap.newKeySet();

    private final Path root;
    private final FileChannel lockChannel;
    private final DiskSpace space;

    /** The device and inode of the lock file and of the open subdirectories. */
    private final Map<Path, Object> fileKeys = new ConcurrentHashMap<>();

    private volatile int formatIndex;

    private DataDirectory(Path root, FileChannel lockChannel) {
        this.root = root;
        this.lockChannel = lockChannel;
        space = new DiskSpace(root, getRecordsDirectory(root));
    }

    /** Locks {@code path}, creating it if necessary, and checks its format version. */
    public static DataDirectory open(Path path) throws IOException {
        if (Files.exists(path) && !Files.isDirectory(path)) {
            throw new IOException("data directory %s is not a directory".formatted(path));
        }
        boolean isNew = Files.notExists(path);
        Path root = Files.createDirectories(path).toRealPath();
        // An existing root may hold the files of other programs, so only its subdirectories are restricted.
        if (isNew) {
            excludeOtherUsers(root);
        }
        // Closing a second channel to the lock file would release the lock that this process holds through the first.
        if (LOCKED_PATHS.contains(root)) {
            throw createLockedError(root);
        }
        Object rootKey = readFileKey(root);
        var directory = new DataDirectory(
                root, FileChannel.open(root.resolve(LOCK_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        try {
            if (directory.lockChannel.tryLock() == null) {
                throw createLockedError(root);
            }
            LOCKED_PATHS.add(root);
            directory.recordFileKey(root.resolve(LOCK_NAME));
            if (!rootKey.equals(readFileKey(root))) {
                throw new DirectoryReplacedException(root);
            }
            directory.checkFormat();
            return directory;
        } catch (IOException e) {
            directory.close();
            throw e;
        }
    }

    public static boolean isDataDirectory(Path path) {
        return Files.isRegularFile(getFormatFile(path));
    }

    public DiskSpace getSpace() {
        return space;
    }

    public Path getRoot() {
        return root;
    }

    public Path getMarkerFile() {
        return root.resolve("MARKER");
    }

    public Path getMetadataDirectory() {
        return root.resolve("metadata");
    }

    public Path getRecordsDirectory() {
        return getRecordsDirectory(root);
    }

    public static Path getRecordsDirectory(Path root) {
        return root.resolve("records");
    }

    public Path getTablesDirectory() {
        return getRecordsDirectory().resolve("tables");
    }

    public Path getLogFile() {
        return getRecordsDirectory().resolve("ring.log");
    }

    /** Marks the directory as of the format of {@code level} or a later one. It must precede any write in that format. */
    public synchronized void upgradeFormat(FeatureLevel level) throws IOException {
        if (formatIndex < level.getNumber()) {
            writeFormat(level);
            formatIndex = level.getNumber();
        }
    }

    public boolean hasFormat(FeatureLevel level) {
        return formatIndex >= level.getNumber();
    }

    /** Returns whether the format allows the frames of the log to state different capacities. */
    public boolean hasResizableLog() {
        return hasFormat(FeatureLevel.LEVEL_3);
    }

    /** Returns whether the format allows the tail of the log to skip the previous lap. */
    public boolean hasSkippingLog() {
        return formatIndex >= FeatureLevel.LEVEL_5.getNumber();
    }

    /** Creates the subdirectories {@code paths} if necessary, and includes them in {@link #checkNotReplaced}. Call it before opening them. */
    public void prepareSubdirectories(Path... paths) throws IOException {
        checkNotReplaced();
        for (Path path : paths) {
            DurableFiles.createDirectories(path);
            excludeOtherUsers(path);
            recordFileKey(path);
        }
    }

    /** Leaves {@code directory} to its owner if every user has access. Access for its group alone is the operator's choice. */
    private static void excludeOtherUsers(Path directory) {
        try {
            int mode = (Integer) Files.getAttribute(directory, MODE_ATTRIBUTE);
            if ((mode & OTHER_USER_BITS) != 0) {
                Files.setAttribute(directory, MODE_ATTRIBUTE, mode & ~(GROUP_BITS | OTHER_USER_BITS));
            }
        } catch (IOException failure) {
            LOG.warn(
                    "other users of this machine may be able to read {}; run `chmod go=` on it as its owner ({})",
                    directory,
                    failure.getMessage());
        }
    }

    /**
     * Throws {@link DirectoryReplacedException} if writes by path could reach another directory. An absent subdirectory was deleted,
     * since an unmount leaves its mount point. A file that was opened before a successful check is of this directory. For any thread.
     */
    public void checkNotReplaced() throws IOException {
        for (Map.Entry<Path, Object> entry : fileKeys.entrySet()) {
            try {
                if (!entry.getValue().equals(readFileKey(entry.getKey()))) {
                    throw new DirectoryReplacedException(entry.getKey());
                }
            } catch (NoSuchFileException e) {
                if (entry.getKey().endsWith(LOCK_NAME)) {
                    throw new DirectoryReplacedException(root);
                }
            }
        }
    }

    /** Returns the device and inode of {@code path}. */
    public static Object readFileKey(Path path) throws IOException {
        return Objects.requireNonNull(
                Files.readAttributes(path, BasicFileAttributes.class).fileKey());
    }

    /** Returns an empty directory for table files that are being written. */
    public Path resetLoadDirectory() throws IOException {
        Path path = getRecordsDirectory().resolve("loading");
        Directories.deleteRecursively(path);
        return Files.createDirectories(path);
    }

    /** Keeps {@code tableFiles} among the quarantined records, in place of those of an earlier salvage. */
    public void linkDamagedTables(List<Path> tableFiles) throws IOException {
        checkNotReplaced();
        Path target = getRecordsDirectory().resolve(DAMAGED_NAME).resolve("unsalvaged-tables");
        Directories.deleteRecursively(target);
        Files.createDirectories(target);
        for (Path file : tableFiles) {
            Files.createLink(target.resolve(file.getFileName()), file);
        }
    }

    /** Makes the next opening salvage or quarantine the records, unless only metadata is damaged, which each opening verifies. */
    public void writeDamageReport(CorruptionException cause) throws IOException {
        if (!cause.isWithin(getMetadataDirectory())) {
            DurableFiles.replaceFile(
                    getDamageReportFile(),
                    (cause.getMessage() + "\n").getBytes(StandardCharsets.UTF_8),
                    this::checkNotReplaced);
        }
    }

    public boolean hasDamageReport() {
        return Files.exists(getDamageReportFile());
    }

    /** Moves the records, and then the damage report, to the {@code damaged} directory. */
    public void quarantineRecords() throws IOException {
        quarantine(getRecordsDirectory());
        quarantine(getDamageReportFile());
    }

    /**
     * Moves {@code path} to the {@code damaged} directory, in place of an earlier entry of the same name. A mount point cannot move,
     * and a link must keep naming its volume, so their contents go to a {@code damaged} directory within them.
     */
    public void quarantine(Path path) throws IOException {
        if (Files.notExists(path)) {
            return;
        }
        if (Files.isSymbolicLink(path) && Files.isDirectory(path)) {
            quarantineContents(path);
            return;
        }
        try {
            moveToDamagedDirectory(path, root);
        } catch (FileSystemException e) {
            if (!Files.isDirectory(path)) {
                throw e;
            }
            quarantineContents(path);
        }
    }

    private void quarantineContents(Path parent) throws IOException {
        try (Stream<Path> entries = Files.list(parent)) {
            for (Path entry : entries.toList()) {
                if (!entry.endsWith(DAMAGED_NAME)
                        && !entry.endsWith(DiskSpace.RESERVE_NAME)
                        && !entry.endsWith("lost+found")) {
                    moveToDamagedDirectory(entry, parent);
                }
            }
        }
    }

    /** Deletes the quarantined records, but not their damage report. Returns whether there were any. */
    public boolean deleteQuarantinedRecords() throws IOException {
        boolean existed = false;
        for (Path path : List.of(
                root.resolve(DAMAGED_NAME).resolve(getRecordsDirectory().getFileName()),
                getRecordsDirectory().resolve(DAMAGED_NAME))) {
            existed |= Files.exists(path);
            Directories.deleteRecursively(path);
        }
        return existed;
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
        LOCKED_PATHS.remove(root);
    }

    private void moveToDamagedDirectory(Path path, Path parent) throws IOException {
        try (var handle = new DirectoryHandle(parent)) {
            checkNotReplaced();
            try {
                Path source = handle.getPinnedPath().resolve(path.getFileName());
                Path target = Files.createDirectories(source.resolveSibling(DAMAGED_NAME))
                        .resolve(path.getFileName());
                Directories.deleteRecursively(target);
                Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
                fileKeys.keySet().removeIf(recordedPath -> recordedPath.startsWith(path));
                DurableFiles.syncParentDirectory(source);
            } catch (FileSystemException e) {
                throw handle.restorePaths(e);
            }
        }
    }

    private void recordFileKey(Path path) throws IOException {
        fileKeys.put(path, readFileKey(path));
    }

    public Path getDamageReportFile() {
        return root.resolve("DAMAGE");
    }

    public static Path getFormatFile(Path root) {
        return root.resolve("FORMAT");
    }

    private void checkFormat() throws IOException {
        Path file = getFormatFile(root);
        if (Files.notExists(file)) {
            writeFormat(FeatureLevel.LEVEL_1);
            DurableFiles.syncParentDirectory(root);
        }
        String format = readFormat();
        if (!format.matches("tessaline-data \\d+")) {
            throw new IOException("%s is %s; copy it from the data directory of another node of this cluster"
                    .formatted(file, format.isEmpty() ? "empty" : "damaged"));
        }
        if (!FORMATS.contains(format)) {
            throw new IOException("%s names the format '%s', but this version reads '%s'; run the version that wrote it"
                    .formatted(file, format, FORMATS.getLast()));
        }
        formatIndex = FORMATS.indexOf(format);
    }

    private String readFormat() throws IOException {
        return new String(Files.readAllBytes(getFormatFile(root)), StandardCharsets.UTF_8)
                .replace("\uFEFF", "")
                .strip();
    }

    private void writeFormat(FeatureLevel level) throws IOException {
        DurableFiles.replaceFile(
                getFormatFile(root),
                (FORMATS.get(level.getNumber()) + "\n").getBytes(StandardCharsets.UTF_8),
                this::checkNotReplaced);
    }

    private static IOException createLockedError(Path root) {
        return new IOException(
                "data directory %s is locked by a running node; stop that node or choose another --data-dir"
                        .formatted(root));
    }
}
