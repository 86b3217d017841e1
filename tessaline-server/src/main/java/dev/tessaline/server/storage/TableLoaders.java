package dev.tessaline.server.storage;

import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.runtime.Callback;
import dev.tessaline.core.runtime.Completion;
import dev.tessaline.core.runtime.Completions;
import dev.tessaline.core.store.KeyedValue;
import dev.tessaline.core.store.RangeExport;
import dev.tessaline.core.store.RecordLoader;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.core.store.StorageException;
import dev.tessaline.server.storage.clone.StagingDirectory;
import dev.tessaline.server.storage.directory.IoFutures;
import dev.tessaline.server.storage.records.RecordDatabase;
import dev.tessaline.server.storage.records.TableLoad;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the {@link RecordLoader}s of all sessions, and owns their threads and temporary files. Thread-safe. */
final class TableLoaders implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableLoaders.class);
    private static final int THREAD_COUNT = 4;

    /** An export that a compaction has delayed for this long is tried anyway, and streamed if the tables refuse it. */
    private static final Duration COMPACTION_TIMEOUT = Duration.ofSeconds(15);

    private final RecordDatabase records;
    private final Path directory;
    private final StagingDirectory staging;
    private final StorageHealth health;
    private final Executor checkpointThread;
    private final RecentRecordBudget recentRecords;
    private final ThreadPoolExecutor loadThreads = StorageThreads.createPool("storage-load", THREAD_COUNT);

    /** An import can make a compaction due, so each waits for the compactions only after the previous one has ended. */
    private final ThreadPoolExecutor importThread = StorageThreads.createPool("storage-load-import", 1);

    private final Set<TableLoad> openLoads = ConcurrentHashMap.newKeySet();
    private final AtomicLong loadCount = new AtomicLong();
    private volatile boolean closing;

    /** A blocking step of a load, which returns the records to log. */
    @FunctionalInterface
    private interface Step {
        List<KeyedValue> run() throws IOException;
    }

    /** @param directory an empty directory for the files that are being written */
    TableLoaders(
            RecordDatabase records,
            Path directory,
            StagingDirectory staging,
            StorageHealth health,
            Executor checkpointThread) {
        this.staging = staging;
        this.records = records;
        this.directory = directory;
        this.health = health;
        this.checkpointThread = checkpointThread;
        recentRecords = new RecentRecordBudget(records.hot().getLog().getUsableBytes());
    }

    RecordLoader openLoader(RecordStore session, Executor loop) {
        var load = new TableLoad(
                records,
                directory.resolve(Long.toString(loadCount.incrementAndGet())),
                health.getSpace().getFreeBytes());
        openLoads.add(load);
        return new Loader(load, session, loop);
    }

    /** Waits for the running steps. The checkpoint thread must have ended. */
    @Override
    public void close() {
        closing = true;
        importThread.close();
        loadThreads.close();
        openLoads.forEach(this::closeLoad);
    }

    private void closeLoad(TableLoad load) {
        try {
            if (openLoads.remove(load)) {
                load.close();
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot delete a file in {}; the next start will: {}", directory, e.toString());
        }
    }

    /** Runs the steps of one load in the background. Confined to the loop of its session. */
    private final class Loader implements RecordLoader {
        private final TableLoad load;
        private final RecordStore session;
        private final Executor loop;
        private volatile boolean closed;

        Loader(TableLoad load, RecordStore session, Executor loop) {
            this.load = load;
            this.session = session;
            this.loop = loop;
        }

        @Override
        public void append(List<KeyedValue> batch, Completion completion) {
            runStep(loadThreads, () -> addRecords(batch), completion);
        }

        @Override
        public void commit(Completion completion) {
            runStep(
                    loadThreads,
                    this::finishFiles,
                    Completions.continueWith(
                            completion, () -> runIngestion(checkpointThread, this::ingestFiles, completion)));
        }

        @Override
        public void commitExport(RangeExport export, Callback<Boolean> callback) {
            long deadlineNanos = System.nanoTime() + COMPACTION_TIMEOUT.toNanos();
            runIngestion(importThread, () -> importExport(export, deadlineNanos), failure -> {
                if (failure == null) {
                    callback.onSuccess(load.hasRecords());
                } else {
                    callback.onFailure(failure);
                }
            });
        }

        private List<KeyedValue> importExport(RangeExport export, long deadlineNanos) throws IOException {
            health.getSpace().checkNotFull();
            records.cold()
                    .getTuner()
                    .getCompactionPause()
                    .awaitCompactions(export.range(), () -> closed || closing || System.nanoTime() - deadlineNanos > 0);
            List<KeyedValue> shadowedRecords = new ArrayList<>();
            IoFutures.runOn(checkpointThread, () -> {
                health.getDirectory().upgradeFormat(FeatureLevel.LEVEL_5);
                shadowedRecords.addAll(load.ingestExport(export, staging::getPath, () -> closed));
            });
            return shadowedRecords;
        }

        private void runIngestion(Executor executor, Step ingestion, Completion completion) {
            Runnable logShadowedRecords = () -> runStep(loadThreads, load::findShadowedRecords, completion);
            Runnable awaitRunningWrites =
                    () -> session.writeAll(List.of(), Completions.continueWith(completion, logShadowedRecords));
            runStep(executor, ingestion, Completions.continueWith(completion, awaitRunningWrites));
        }

        @Override
        public void close() {
            closed = true;
            submitTask(loadThreads, () -> closeLoad(load), _ -> {});
        }

        private List<KeyedValue> addRecords(List<KeyedValue> batch) throws IOException {
            health.getSpace().checkNotFull();
            if (batch.stream().anyMatch(record -> !record.value().extension().isNone())) {
                health.getDirectory().upgradeFormat(FeatureLevel.LEVEL_5);
            }
            long nowMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
            return load.addRecords(batch, recentRecords.createFilter(nowMicros));
        }

        private List<KeyedValue> finishFiles() throws IOException {
            load.finishFiles();
            return List.of();
        }

        private List<KeyedValue> ingestFiles() throws IOException {
            load.ingestFiles(() -> closed);
            return List.of();
        }

        private void runStep(Executor executor, Step step, Completion completion) {
            submitTask(
                    executor,
                    () -> {
                        try {
                            List<KeyedValue> loggedRecords = closed ? List.of() : step.run();
                            loop.execute(() -> finishStep(loggedRecords, completion));
                        } catch (IOException e) {
                            StorageException failure = health.reportFailure(e);
                            loop.execute(() -> completion.onComplete(failure));
                        }
                    },
                    completion);
        }

        private void finishStep(List<KeyedValue> loggedRecords, Completion completion) {
            if (closed) {
                completion.onComplete(new StorageException("the loader was closed"));
            } else if (loggedRecords.isEmpty()) {
                completion.onComplete(null);
            } else {
                session.writeAll(loggedRecords, completion);
            }
        }

        /** The lock keeps a closing from freeing the files under a running step. */
        private void submitTask(Executor executor, Runnable task, Completion onRejection) {
            try {
                executor.execute(() -> {
                    synchronized (load) {
                        task.run();
                    }
                });
            } catch (RejectedExecutionException e) {
                loop.execute(() -> onRejection.onComplete(new StorageException("storage is closed", e)));
            }
        }
    }
}
