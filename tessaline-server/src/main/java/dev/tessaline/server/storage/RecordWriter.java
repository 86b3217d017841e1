package dev.tessaline.server.storage;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns mutations into log entries, and owns the threads that maintain the records. Used by the commit thread. */
final class RecordWriter implements AutoCloseable {
    private static final int READ_THREAD_COUNT = 8;
    private static final long RECLAIM_INTERVAL_SECONDS = 10;
    private static final long RETRY_INTERVAL_MILLIS = 1000;
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordWriter.class);

    private final ScheduledExecutorService checkpointThread = StorageThreads.createScheduler("storage-checkpoint");
    private final ThreadPoolExecutor compactionThread = StorageThreads.createPool("storage-compact", 1);
    private final ThreadPoolExecutor readThreads = StorageThreads.createPool("storage-version", READ_THREAD_COUNT);

    private final ThreadPoolExecutor syncThread = StorageThreads.createHelperPool("storage-sync", 1);
    private final LogWriter logWriter;
    private final StateLoader stateLoader;
    private final ChangeBuffer changes;

    RecordWriter(RecordDatabase records, StorageHealth health) {

        // A compaction that is dropped only delays the return of space.
        compactionThread.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
        logWriter = new LogWriter(records, health.getDirectory(), checkpointThread, syncThread);
        stateLoader = new StateLoader(records, readThreads);
        changes = new ChangeBuffer(records, logWriter, stateLoader);
        var _ = checkpointThread.scheduleWithFixedDelay(
                new SpaceReclaimer(records, logWriter, health, compactionThread),
                RECLAIM_INTERVAL_SECONDS,
                RECLAIM_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
        var _ = checkpointThread.scheduleWithFixedDelay(
                () -> retryFailedTables(health), RETRY_INTERVAL_MILLIS, RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Any thread may call this method. */
    boolean areTablesFailing() {
        return logWriter.areTablesFailing();
    }

    /** Applies {@code mutations} in order. Only those that change a record reach the log, so replay compares nothing. */
    void commit(List<Mutation.OfRecords> mutations) throws IOException {
        stateLoader.preloadStates(mutations);
        logWriter.append(() -> {
            for (Mutation.OfRecords mutation : mutations) {
                switch (mutation) {
                    case Mutation.Merge merge -> changes.addMerges(merge.records());
                    case Mutation.Purge purge -> changes.addPurges(purge.headers());
                }
            }
        });
    }

    /** Any thread may call this method. */
    boolean isCheckpointBehind() {
        return logWriter.isCheckpointBehind();
    }

    Executor getCheckpointThread() {
        return checkpointThread;
    }

    /** Appends a frame even if {@code ranges} is empty. */
    void deleteRanges(RangeSet ranges) throws IOException {
        logWriter.requireFrame();
        logWriter.append(() -> {
            for (TokenRange range : ranges.getRanges()) {
                logWriter.addRangeErasure(range);
            }
        });
    }

    @Override
    public void close() {
        checkpointThread.close();
        compactionThread.close();
        readThreads.close();
        syncThread.close();
    }

    private void retryFailedTables(StorageHealth health) {
        try {
            if (health.getPermanentFailure() == null) {
                logWriter.retryFailedTables();
            }
        } catch (IOException e) {
            LOGGER.debug("The tables still refuse writes", health.reportFailure(e));
        }
    }
}
