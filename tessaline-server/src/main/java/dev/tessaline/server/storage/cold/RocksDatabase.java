package dev.tessaline.server.storage.cold;

import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DiskFullException;
import dev.tessaline.server.storage.directory.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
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
 */
public final class RocksDatabase implements Closeable {
    /** An operation on the open instance; {@code families} is in the order of the descriptors. */
    @FunctionalInterface
    public interface Operation<T extends @Nullable Object> {
        T run(RocksDB database, List<ColumnFamilyHandle> families) throws RocksDBException;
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

    private static final Logger LOGGER = LoggerFactory.getLogger(RocksDatabase.class);

    /** RocksDB reports a table file that it cannot open as corruption, whatever the cause. */
    private static final Pattern ACCESS_FAILURE_PATTERN = Pattern.compile("Permission denied|Too many open files");

    private final Path directory;
    private final DBOptions options;
    private final List<ColumnFamilyDescriptor> descriptors;
    private final OptionsUpdate optionsUpdate;
    private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private @Nullable RocksDB database;
    private volatile boolean writeFailed;

    /** Opens or creates the instance, and takes ownership of {@code options} and of the descriptors' options. */
    public RocksDatabase(
            Path directory, DBOptions options, List<ColumnFamilyDescriptor> descriptors, OptionsUpdate optionsUpdate)
            throws IOException {
        this.directory = directory;
        this.options = options;
        this.descriptors = descriptors;
        this.optionsUpdate = optionsUpdate;
        try {
            DurableFiles.createDirectories(directory);
            new RocksManifest(directory).truncateTornTail();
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
        } catch (RocksDBException e) {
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
        if (writeFailed) {
            cancelBackgroundWork();
            reopen();
        }
        writeFailed = true;
        run(action);
        writeFailed = false;
    }

    /** Ensures that the loss of any flush or ingestion so far is reported as damage, and not taken for a torn write. */
    void recordManifestSize() throws IOException {
        new RocksManifest(directory).writeDurableSize(read((rocks, _) -> rocks.getLiveFiles(false)));
    }

    void cancelBackgroundWork() {
        var _ = tryRead((rocks, _) -> {
            rocks.cancelAllBackgroundWork(false);
            return true;
        });
    }

    @Override
    public void close() {
        lock.writeLock().lock();
        try {
            closeInstance();
            descriptors.forEach(descriptor -> descriptor.getOptions().close());
            options.close();
        } finally {
            lock.writeLock().unlock();
        }
    }

    private void reopen() throws IOException {
        lock.writeLock().lock();
        try {
            closeInstance();
            optionsUpdate.apply(options);
            database = RocksDB.open(options, directory.toString(), descriptors, families);
            recordManifestSize();
        } catch (RocksDBException e) {
            if (writeFailed) {
                openReadOnly();
            }
            throw translateError(e);
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** An opening for writes needs disk space, but reads must go on while the disk is full. */
    private void openReadOnly() {
        try {
            database = RocksDB.openReadOnly(options, directory.toString(), descriptors, families);
        } catch (RocksDBException e) {
            LOGGER.debug("Cannot open {} for reading", directory, e);
        }
    }

    private void closeInstance() {
        if (database != null) {
            database.close();
            database = null;
            families.clear();
        }
    }

    private IOException translateError(RocksDBException error) {
        String message = String.valueOf(error.getMessage());
        Status status = error.getStatus();
        // The binding has no constant for CompactionTooLarge, with which RocksDB refuses one that exceeds the free
        // space.
        if (status != null && status.getCode() == Status.Code.Undefined) {
            return new DiskFullException(directory, error);
        }
        boolean corrupt = (status != null && status.getCode() == Status.Code.Corruption)
                || message.contains("No such file or directory");
        return corrupt && !ACCESS_FAILURE_PATTERN.matcher(message).find()
                ? new CorruptionException(DamagedTables.findSource(directory, message), message)
                : new IOException(message, error);
    }
}
