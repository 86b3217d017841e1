package dev.tessaline.server.storage.cold;

import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.directory.DirectoryHandle;
import dev.tessaline.server.storage.directory.DiskFullException;
import dev.tessaline.server.storage.directory.DiskSpace;
import dev.tessaline.server.storage.directory.DurableFiles;
import dev.tessaline.server.storage.directory.ReadFailureException;
import dev.tessaline.server.storage.format.ColdFamily;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.util.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One RocksDB instance that is safe to close while other threads use it. RocksDB refuses all writes after an I/O error,
 * so the first write after a failed one reopens the instance. Thread-safe.
 *
 * <p>RocksDB creates, renames and deletes its files by path, so it gets that of a {@link DirectoryHandle}. Otherwise it would damage
 * a volume that is mounted over the directory.
 */
public final class RocksDatabase implements Closeable {
    /** An operation on the open instance; {@code families} is in the order of the descriptors. */
    @FunctionalInterface
    public interface Operation<T extends @Nullable Object> {
        T run(RocksDB database, List<ColumnFamilyHandle> families) throws RocksDBException, IOException;
    }

    /** An {@link Operation} with no result. */
    @FunctionalInterface
    public interface Action {
        void run(RocksDB database, List<ColumnFamilyHandle> families) throws RocksDBException;
    }

    /** Changes the options before each opening. */
    @FunctionalInterface
    public interface OptionsUpdate {
        void apply(DBOptions options) throws RocksDBException;
    }

    @FunctionalInterface
    private interface Opener {
        RocksDB open(DBOptions options, String path) throws RocksDBException;
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(RocksDatabase.class);

    /** RocksDB reports a table file that it cannot open as corruption, whatever the cause. */
    private static final Pattern ACCESS_FAILURE_PATTERN =
            Pattern.compile("IO error|Input/output error|Permission denied|Too many open files");

    private static final Pattern READ_FAILURE_PATTERN =
            Pattern.compile("While pread offset (\\d+) len (\\d+): (/.+?\\.(?:sst|blob)): ");
    private static final Pattern OPEN_FAILURE_PATTERN =
            Pattern.compile("While open a file for random read: (/.+?\\.(?:sst|blob)): ");
    private static final Pattern TABLE_NAME_PATTERN = Pattern.compile("(\\d+)\\.sst");
    static final String MISSING_FILE_MESSAGE = "No such file or directory";
    private static final long STALL_CHECK_INTERVAL_MILLIS = 250;

    private final Path directory;
    private final DirectoryHandle handle;
    private final DBOptions options;
    private final List<ColumnFamilyDescriptor> descriptors;
    private final OptionsUpdate optionsUpdate;
    private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final ScheduledThreadPoolExecutor stallMonitor = createStallMonitor();
    private final LiveFileCheck liveFileCheck = new LiveFileCheck(this::listLiveFiles);
    private @Nullable RocksDB database;
    private volatile boolean writeFailed;
    private volatile boolean abandoned;
    private @Nullable Object directoryKey;

    /**
     * Opens or creates the instance, and takes ownership of {@code options} and of the descriptors' options.
     *
     * @param pathCheck throws if {@code directory} no longer leads to the one that the caller has locked
     */
    public RocksDatabase(
            Path directory,
            DiskSpace.Action pathCheck,
            DBOptions options,
            List<ColumnFamilyDescriptor> descriptors,
            OptionsUpdate optionsUpdate)
            throws IOException {
        this.directory = directory;
        this.options = options;
        this.descriptors = descriptors;
        this.optionsUpdate = optionsUpdate;
        try {
            DurableFiles.createDirectories(directory);
            handle = new DirectoryHandle(directory);
        } catch (IOException e) {
            closeOptions();
            throw e;
        }
        try {
            directoryKey = DataDirectory.readFileKey(handle.getPinnedPath());
            pathCheck.run();
            new TableReplacement(handle.getPinnedPath()).completeReplacement();
            new RocksManifest(directory).truncateTornTail(pathCheck);
            reopen();
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /**
     * Loads the native library from {@code java.library.path}, where the launcher provides it for x86-64 and AArch64. If it is not
     * there, RocksDB extracts it to the locked {@code dataDirectory}, where killed processes cannot accumulate copies.
     */
    public static void loadNativeLibrary(Path dataDirectory) throws IOException {
        try {
            NativeLibraryLoader.getInstance().loadLibrary(dataDirectory.toString());
            RocksDB.loadLibrary();
        } catch (UnsatisfiedLinkError e) {
            throw new IOException(
                    "cannot load RocksDB's native library, as on a file system that is mounted noexec: "
                            + e.getMessage(),
                    e);
        } finally {
            Files.deleteIfExists(dataDirectory.resolve(Environment.getJniLibraryFileName("rocksdb")));
        }
    }

    /** Returns options with no preallocation, no periodic work and a small information log. */
    public static DBOptions createOptions() {
        return new DBOptions()
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords)
                .setAllowFAllocate(false)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setMaxFileOpeningThreads(4)
                .setMaxManifestFileSize(8L << 20)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(1L << 20)
                .setKeepLogFileNum(2);
    }

    public <T extends @Nullable Object> T read(Operation<T> operation) throws IOException {
        lock.readLock().lock();
        try {
            if (database == null) {
                throw new IOException("database %s is closed".formatted(directory));
            }
            return operation.run(database, families);
        } catch (RocksDBException e) {
            throw translateError(e);
        } finally {
            lock.readLock().unlock();
        }
    }

    /** Runs {@code operation} unless that would wait for a reopening; returns null if it did not run or failed. */
    <T extends @Nullable Object> @Nullable T tryRead(Operation<T> operation) {
        if (!lock.readLock().tryLock()) {
            return null;
        }
        try {
            return database == null ? null : operation.run(database, families);
        } catch (RocksDBException | IOException e) {
            return null;
        } finally {
            lock.readLock().unlock();
        }
    }

    /** Runs an action that does not change the contents. */
    void run(Action action) throws IOException {
        var _ = read((rocks, handles) -> {
            action.run(rocks, handles);
            return true;
        });
    }

    /** Returns whether the next {@link #write} reopens the instance, which loses the rows that are only in its memory. */
    boolean isReopeningDue() {
        return writeFailed;
    }

    /** Runs a modifying action. Callers must not overlap. */
    public void write(Action action) throws IOException {
        if (abandoned) {
            throw new IOException("database %s is closed".formatted(directory));
        }
        if (writeFailed) {
            cancelBackgroundWork();
            reopen();
        }
        Future<?> stallChecks = stallMonitor.scheduleWithFixedDelay(
                this::failStalledWrite,
                STALL_CHECK_INTERVAL_MILLIS,
                STALL_CHECK_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
        boolean succeeded = false;
        try {
            run(action);
            succeeded = true;
        } finally {
            stallChecks.cancel(false);
            writeFailed = !succeeded;
        }
    }

    /** Moves the table {@code file} into {@code family}, above all rows. No reopening may be due. */
    void ingestFile(ColdFamily family, Path file) throws IOException {
        try (IngestExternalFileOptions ingestion = new IngestExternalFileOptions().setMoveFiles(true)) {
            ingestFiles(
                    List.of(file),
                    (rocks, handles) ->
                            rocks.ingestExternalFile(family.getHandle(handles), List.of(file.toString()), ingestion));
        }
    }

    /**
     * Atomically moves table files, which any database may have written, into {@code family}. They keep their sequence numbers, so
     * of two rows of a key the later file must have the higher one. No reopening may be due.
     *
     * @return false if RocksDB has refused them, because it has a row or a tombstone between the first and the last key of one
     */
    boolean tryIngestUnchanged(ColdFamily family, List<Path> files) throws IOException {
        var accepted = new AtomicBoolean(true);
        try (IngestExternalFileOptions ingestion =
                new IngestExternalFileOptions().setMoveFiles(true).setSnapshotConsistency(false)) {
            RocksFunctions.allowDatabaseFiles(ingestion);
            ingestFiles(files, (rocks, handles) -> {
                try {
                    rocks.ingestExternalFile(
                            family.getHandle(handles),
                            files.stream().map(Path::toString).toList(),
                            ingestion);
                } catch (RocksDBException e) {
                    if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.InvalidArgument) {
                        throw e;
                    }
                    LOGGER.info(
                            "The tables refuse {} files, so their records are streamed: {}",
                            files.size(),
                            e.getMessage());
                    accepted.set(false);
                }
            });
        }
        return accepted.get();
    }

    private void ingestFiles(List<Path> files, Action ingestion) throws IOException {
        getSpareLinks().createLinks(files);
        try {
            write(ingestion);
        } catch (CorruptionException e) {
            // Damage to a new file costs only its load.
            throw files.stream().anyMatch(file -> String.valueOf(e.getMessage()).contains(file.toString()))
                    ? new IOException(e.getMessage(), e)
                    : e;
        }
        getSpareLinks().deleteLinks();
    }

    /**
     * Atomically replaces this instance with the closed one in {@code newDirectory}. It counts as a {@link #write}, and if it
     * fails, the reopening may still complete it.
     */
    void replaceFiles(Path newDirectory) throws IOException {
        if (abandoned) {
            throw new IOException("database %s is closed".formatted(directory));
        }
        cancelBackgroundWork();
        lock.writeLock().lock();
        boolean succeeded = false;
        try {
            closeInstance();
            new TableReplacement(handle.getPinnedPath()).commitReplacement(newDirectory);
            reopen();
            succeeded = true;
        } finally {
            writeFailed = !succeeded;
            lock.writeLock().unlock();
        }
    }

    /**
     * Throws {@link CorruptionException} if a file that the next opening needs was deleted, or a table truncated. For any thread.
     *
     * @param usesWriteAheadLog whether writes are durable before they are flushed
     */
    public void checkFilesExist(boolean usesWriteAheadLog) throws IOException {
        lock.readLock().lock();
        try {
            // Otherwise the reopening checks the files.
            if (!writeFailed) {
                liveFileCheck.checkFiles();
                if (usesWriteAheadLog && listWriteAheadLogs(directory).isEmpty()) {
                    throw CorruptionException.createForMissingFile(
                            directory, "the write-ahead log was deleted while it was open");
                }
            }
        } finally {
            lock.readLock().unlock();
        }
    }

    public static List<Path> listWriteAheadLogs(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().matches("\\d+\\.log"))
                    .toList();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** Returns whether a failed reopening has left the instance closed, so that reads fail too. */
    boolean isClosed() {
        return tryRead((_, _) -> true) == null;
    }

    /** Ensures that the loss of any flush or ingestion so far is reported as damage, and not taken for a torn write. */
    void recordManifestSize() throws IOException {
        try {
            new RocksManifest(handle.getPinnedPath()).writeDurableSize(read((rocks, _) -> rocks.getLiveFiles(false)));
        } catch (FileSystemException e) {
            throw handle.restorePaths(e);
        }
    }

    /**
     * Ends all changes by path, in a process that is about to exit. The native instance is then never closed, because that deletes
     * each table in the directory that it does not list, even with deletions disabled.
     */
    public void abandon() {
        abandoned = true;
        var _ = tryRead((rocks, _) -> {
            rocks.disableFileDeletions();
            return true;
        });
        cancelBackgroundWork();
    }

    void cancelBackgroundWork() {
        var _ = tryRead((rocks, _) -> {
            rocks.cancelAllBackgroundWork(false);
            return true;
        });
    }

    @Override
    public void close() {
        stallMonitor.close();
        lock.writeLock().lock();
        try {
            closeInstance();
            closeOptions();
            // An instance that stays open would follow the descriptor's number to the next file that gets it.
            if (!abandoned) {
                handle.close();
            }
        } finally {
            lock.writeLock().unlock();
        }
    }

    private void closeOptions() {
        descriptors.forEach(descriptor -> descriptor.getOptions().close());
        options.close();
    }

    private void reopen() throws IOException {
        lock.writeLock().lock();
        try {
            openInstance((rocksOptions, path) -> RocksDB.open(rocksOptions, path, descriptors, families));
            recordManifestSize();
            getSpareLinks().deleteLinks();
        } catch (IOException e) {
            if (writeFailed && database == null) {
                openReadOnly();
            }
            throw e;
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** An opening for writes needs disk space, but reads must go on while the disk is full. */
    private void openReadOnly() {
        try {
            openInstance((rocksOptions, path) -> RocksDB.openReadOnly(rocksOptions, path, descriptors, families));
        } catch (IOException e) {
            LOGGER.debug("Cannot open {} for reading", directory, e);
        }
    }

    private void openInstance(Opener opener) throws IOException {
        try {
            openAndCheckFiles(opener);
        } catch (CorruptionException e) {
            String message = String.valueOf(e.getMessage());
            Matcher name = TABLE_NAME_PATTERN.matcher(message.replace(directory.toString(), ""));
            if (!message.contains(MISSING_FILE_MESSAGE)
                    || !name.find()
                    || !getSpareLinks()
                            .tryRestoreFiles(Long.parseLong(name.group(1)), () -> openAndCheckFiles(opener))) {
                throw e;
            }
        }
    }

    private void openAndCheckFiles(Opener opener) throws IOException {
        closeInstance();
        new TableReplacement(handle.getPinnedPath()).completeReplacement();
        // RocksDB would create an empty database, and delete the tables.
        if (writeFailed && Files.notExists(handle.getPinnedPath().resolve("CURRENT"))) {
            throw CorruptionException.createForMissingFile(directory.resolve("CURRENT"), MISSING_FILE_MESSAGE);
        }
        try {
            optionsUpdate.apply(options);
            database = opener.open(options, handle.getPinnedPath().toString());
            // With a limit on open files, RocksDB opens only a few tables at first.
            checkLiveFilesAccessible();
            liveFileCheck.checkFiles();
        } catch (RocksDBException e) {
            throw translateError(e);
        } catch (IOException e) {
            closeInstance();
            throw e;
        }
    }

    private SpareLinks getSpareLinks() {
        return new SpareLinks(handle.getPinnedPath());
    }

    private void checkLiveFilesAccessible() throws IOException {
        for (Path file : listLiveFiles()) {
            try {
                FileChannel.open(file).close();
            } catch (NoSuchFileException e) {
                LOGGER.debug("A compaction has deleted {}", file, e);
            }
        }
    }

    List<Path> listLiveFiles() throws IOException {
        return read((rocks, _) -> rocks.getLiveFiles(false)).files.stream()
                .filter(name -> !name.contains("OPTIONS"))
                .map(name -> Path.of(directory.toString(), name))
                .toList();
    }

    /** After a flush or compaction has found the disk full, RocksDB stalls a writer until there is space, and reports nothing. */
    private void failStalledWrite() {
        Boolean stalled = tryRead((rocks, _) -> rocks.getLongProperty("rocksdb.background-errors") > 0
                && rocks.getLongProperty("rocksdb.is-write-stopped") > 0);
        if (Objects.equals(stalled, true)) {
            cancelBackgroundWork();
        }
    }

    private static ScheduledThreadPoolExecutor createStallMonitor() {
        var executor = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().daemon().name("storage-stall").factory());
        executor.setRemoveOnCancelPolicy(true);
        executor.setKeepAliveTime(1, TimeUnit.MINUTES);
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }

    /** Returns whether RocksDB's path leads to another directory, whose tables a closing would delete. It can without {@code /proc}. */
    private boolean isDirectoryReplaced() {
        try {
            return !DataDirectory.readFileKey(handle.getPinnedPath()).equals(directoryKey);
        } catch (IOException e) {
            return false;
        }
    }

    private void closeInstance() {
        if (database != null) {
            if (!abandoned && !isDirectoryReplaced()) {
                database.close();
            }
            database = null;
            families.clear();
        }
    }

    /** Returns whether {@code error} says that bytes were read and are wrong, and not that they could not be read. */
    static boolean isInvalidData(RocksDBException error) {
        String message = String.valueOf(error.getMessage());
        return error.getStatus() != null
                && error.getStatus().getCode() == Status.Code.Corruption
                && !ACCESS_FAILURE_PATTERN.matcher(message).find()
                && !message.contains(MISSING_FILE_MESSAGE);
    }

    IOException translateError(RocksDBException error) {
        String message = handle.restorePaths(String.valueOf(error.getMessage()));
        Status status = error.getStatus();
        // The binding has no constant for CompactionTooLarge, with which RocksDB refuses one that exceeds the free
        // space.
        if (status != null && status.getCode() == Status.Code.Undefined) {
            return new DiskFullException(directory, error);
        }
        Matcher failedRead = READ_FAILURE_PATTERN.matcher(message);
        if (failedRead.find()) {
            return new ReadFailureException(
                    Path.of(failedRead.group(3)),
                    Long.parseLong(failedRead.group(1)),
                    Long.parseLong(failedRead.group(2)),
                    message,
                    error);
        }
        boolean missing = message.contains(MISSING_FILE_MESSAGE) && message.contains(directory.toString());
        Matcher failedOpening = OPEN_FAILURE_PATTERN.matcher(message);
        if (!missing && failedOpening.find()) {
            return new ReadFailureException(Path.of(failedOpening.group(1)), 0, 1, message, error);
        }
        boolean corrupt = status != null
                && status.getCode() == Status.Code.Corruption
                && !ACCESS_FAILURE_PATTERN.matcher(message).find();
        if (missing) {
            return CorruptionException.createForMissingFile(directory, message);
        }
        return corrupt
                ? new CorruptionException(DamagedTables.findSource(directory, message), message)
                : new IOException(message, error);
    }
}
