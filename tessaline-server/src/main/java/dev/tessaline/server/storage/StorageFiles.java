package dev.tessaline.server.storage;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Cancellable;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.store.RangeExport;
import dev.tessaline.core.store.RangeExports;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.core.store.StoreFile;
import dev.tessaline.core.store.StoreFiles;
import dev.tessaline.server.storage.clone.ChunkIo;
import dev.tessaline.server.storage.clone.RangeExporter;
import dev.tessaline.server.storage.clone.SnapshotInstaller;
import dev.tessaline.server.storage.clone.StagingDirectory;
import dev.tessaline.server.storage.clone.StoreSnapshot;
import dev.tessaline.server.storage.directory.CorruptionException;
import dev.tessaline.server.storage.directory.DiskSpace;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link StoreFiles} of all sessions on threads of its own. Thread-safe. */
final class StorageFiles implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageFiles.class);
    private static final int CHUNK_THREAD_COUNT = 8;

    /** A receiver takes four ranges at a time, and the export of large values mostly waits for the disk. */
    private static final int EXPORT_THREAD_COUNT = 4;

    private static final int VALUE_THREAD_COUNT = 12;

    private final RecordDatabase records;
    private final StorageHealth health;
    private final Executor checkpointThread;
    private final StoreSnapshot snapshot;
    private final RangeExporter exporter;
    private final StagingDirectory staging;
    private final ThreadPoolExecutor chunkThreads = StorageThreads.createPool("storage-file", CHUNK_THREAD_COUNT);

    private final ThreadPoolExecutor exportThreads = StorageThreads.createPool("storage-export", EXPORT_THREAD_COUNT);
    private final ThreadPoolExecutor valueThreads =
            StorageThreads.createHelperPool("storage-export-value", VALUE_THREAD_COUNT);

    /** Runs the operations on whole directories, in the order of their calls. */
    private final ThreadPoolExecutor directoryThread = StorageThreads.createPool("storage-clone", 1);

    /** Keeps a late chunk of an abandoned attempt out of an operation on the whole staging directory. */
    private final ReadWriteLock stagingLock = new ReentrantReadWriteLock();

    private volatile boolean closed;

    StorageFiles(RecordDatabase records, StorageHealth health, Executor checkpointThread, Path exportDirectory) {
        this.records = records;
        this.health = health;
        this.checkpointThread = checkpointThread;
        Path directory = health.getDirectory().getRecordsDirectory();
        var io = new ChunkIo(records.hot().getLog().isDirectIo());
        snapshot = new StoreSnapshot(records, io, directory.resolve("snapshot"), exportDirectory, checkpointThread);
        exporter = new RangeExporter(snapshot, valueThreads);
        staging = new StagingDirectory(io, directory.resolve("clone"), exportDirectory);
        if (Files.exists(snapshot.directory())) {
            openSession(Runnable::run).deleteSnapshot();
        }
    }

    StoreFiles openSession(Executor loop) {
        return new Session(loop);
    }

    RangeExports openExports(Executor loop) {
        return new Session(loop);
    }

    StagingDirectory getStaging() {
        return staging;
    }

    /** Waits for the running operations, which end early. */
    @Override
    public void close() {
        closed = true;
        chunkThreads.close();
        exportThreads.close();
        valueThreads.close();
        directoryThread.close();
    }

    /** Precedes each write by path. */
    private void checkUsable() throws IOException {
        if (closed || health.getPermanentFailure() != null || !health.verifyDirectory()) {
            throw new IOException("storage is closed");
        }
    }

    private List<StoreFile> createSnapshot() throws IOException {
        try {
            return snapshot.createSnapshot(this::checkUsable);
        } catch (IOException e) {
            // Unlike those of staged files, these errors are of the node's own records.
            LOGGER.warn(
                    "Cannot create a snapshot for a clone: {}",
                    health.reportFailure(e).getMessage());
            checkUsable();
            snapshot.deleteSnapshot();
            throw e;
        }
    }

    private void verifyTableFile(StoreFile file) throws IOException {
        try {
            snapshot.verifyTableFile(file);
        } catch (CorruptionException e) {
            var _ = health.reportFailure(e);
            throw e;
        } catch (IOException e) {
            LOGGER.warn("Cannot verify {}, which a peer has received corrupt: {}", file.name(), e.toString());
        }
    }

    private void installSnapshot(List<StoreFile> files, RangeSet ranges, AtomicBoolean cancelled) throws IOException {
        long startNanos = System.nanoTime();
        DiskSpace.Action cancellationCheck = () -> {
            checkUsable();
            if (cancelled.get()) {
                throw new IOException("the clone was cancelled");
            }
        };
        try {
            health.getDirectory().upgradeFormat(FeatureLevel.LEVEL_5);
            new SnapshotInstaller(records, staging, ranges, checkpointThread, cancellationCheck).installSnapshot(files);
        } catch (IOException e) {
            LOGGER.warn("Cannot install a clone: {}", e.getMessage());
            throw e;
        }
        LOGGER.info(
                "Installed a clone of {} files and {} MB in {} ms",
                files.size(),
                StoreFile.sumSizeBytes(files) / 1_000_000,
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }

    private static <T extends @Nullable Object> T callLocked(Lock lock, BackgroundReader.Read<T> operation)
            throws IOException {
        lock.lock();
        try {
            return operation.run();
        } finally {
            lock.unlock();
        }
    }

    private final class Session implements StoreFiles, RangeExports {
        private final Executor loop;

        Session(Executor loop) {
            this.loop = loop;
        }

        @Override
        public void listTableFiles(Callback<List<StoreFile>> callback) {
            submit(chunkThreads, snapshot::listTableFiles, callback);
        }

        @Override
        public void createSnapshot(Callback<List<StoreFile>> callback) {
            submit(directoryThread, StorageFiles.this::createSnapshot, callback);
        }

        @Override
        public void deleteSnapshot() {
            submitLocked(directoryThread, stagingLock.readLock(), snapshot::deleteSnapshot, this::logFailedDeletion);
        }

        @Override
        public void readChunk(StoreFile file, long offset, int maxBytes, Callback<byte @Nullable []> callback) {
            this.<byte @Nullable []>submit(chunkThreads, () -> snapshot.readChunk(file, offset, maxBytes), callback);
        }

        @Override
        public void verifyTableFile(StoreFile file, Completion completion) {
            submitLocked(
                    chunkThreads, stagingLock.readLock(), () -> StorageFiles.this.verifyTableFile(file), completion);
        }

        @Override
        public void measureStagedBytes(Callback<Long> callback) {
            submit(directoryThread, staging::measureBytes, callback);
        }

        @Override
        public void retainStagedFiles(List<StoreFile> files, Completion completion) {
            submitLocked(directoryThread, stagingLock.writeLock(), () -> staging.retainFiles(files), completion);
        }

        @Override
        public void deleteStagedFiles() {
            submitLocked(directoryThread, stagingLock.writeLock(), staging::deleteFiles, this::logFailedDeletion);
        }

        @Override
        public void writeChunk(StoreFile file, long offset, byte[] bytes, Completion completion) {
            DiskSpace.Action write = () -> {
                health.getSpace().checkNotFull();
                staging.writeChunk(file, offset, bytes);
            };
            submitLocked(chunkThreads, stagingLock.readLock(), write, completion);
        }

        @Override
        public void verifyStagedFile(StoreFile file, Callback<Boolean> callback) {
            submit(chunkThreads, () -> callLocked(stagingLock.readLock(), () -> staging.verifyFile(file)), callback);
        }

        @Override
        public Cancellable installSnapshot(List<StoreFile> files, RangeSet ranges, Completion completion) {
            var cancelled = new AtomicBoolean();
            submitLocked(
                    directoryThread,
                    stagingLock.writeLock(),
                    () -> StorageFiles.this.installSnapshot(files, ranges, cancelled),
                    completion);
            return () -> cancelled.set(true);
        }

        @Override
        public void createExport(
                long id, TokenRange range, long minBytes, long targetBytes, Callback<@Nullable RangeExport> callback) {
            this.<@Nullable RangeExport>submit(
                    exportThreads,
                    () -> {
                        try {
                            return exporter.createExport(
                                    id, range, minBytes, targetBytes, StorageFiles.this::checkUsable);
                        } catch (IOException e) {
                            LOGGER.warn(
                                    "Cannot export range {}, so it is streamed: {}",
                                    range,
                                    health.reportFailure(e).getMessage());
                            throw e;
                        }
                    },
                    callback);
        }

        @Override
        public void deleteExport(long id) {
            submitLocked(
                    directoryThread, stagingLock.readLock(), () -> exporter.deleteExport(id), this::logFailedDeletion);
        }

        @Override
        public void checkImportable(TokenRange range, Callback<Boolean> callback) {
            submit(chunkThreads, () -> records.cold().isImportable(range), callback);
        }

        @Override
        public void deleteStagedFiles(RangeExport export) {
            DiskSpace.Action deletion = () -> {
                for (StoreFile file : export.files()) {
                    Files.deleteIfExists(staging.getPath(file));
                }
            };
            submitLocked(directoryThread, stagingLock.readLock(), deletion, this::logFailedDeletion);
        }

        private void logFailedDeletion(@Nullable Exception failure) {
            if (failure != null && !closed) {
                LOGGER.warn("Cannot delete the files of a clone; the next start will: {}", failure.getMessage());
            }
        }

        private void submitLocked(Executor threads, Lock lock, DiskSpace.Action action, Completion completion) {
            BackgroundReader.Read<Boolean> operation = () -> {
                action.run();
                return true;
            };
            submit(
                    threads,
                    () -> callLocked(lock, operation),
                    Callback.of(_ -> completion.onComplete(null), completion::onComplete));
        }

        private <T extends @Nullable Object> void submit(
                Executor threads, BackgroundReader.Read<T> operation, Callback<T> callback) {
            try {
                threads.execute(() -> loop.execute(runOperation(operation, callback)));
            } catch (RejectedExecutionException e) {
                loop.execute(() -> callback.onFailure(new StorageException("storage is closed", e)));
            }
        }

        /** Returns the task that reports the outcome. A corrupt staged file is no damage to this node's records. */
        private <T extends @Nullable Object> Runnable runOperation(
                BackgroundReader.Read<T> operation, Callback<T> callback) {
            try {
                checkUsable();
                health.awaitReadable();
                T result = operation.run();
                return () -> callback.onSuccess(result);
            } catch (StorageException e) {
                return () -> callback.onFailure(e);
            } catch (IOException | UncheckedIOException e) {
                Exception cause =
                        e instanceof IOException failure ? health.getSpace().classifyFailure(failure) : e;
                return () -> callback.onFailure(new StorageException(cause.toString(), cause));
            }
        }
    }
}
