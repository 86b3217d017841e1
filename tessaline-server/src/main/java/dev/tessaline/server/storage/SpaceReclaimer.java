package dev.tessaline.server.storage;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns the disk space of erased records, which ordinary writes would reuse only slowly. It runs regularly on the
 * checkpoint thread, and leaves compactions to a thread of their own.
 */
final class SpaceReclaimer implements Runnable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpaceReclaimer.class);
    private static final long MIN_TRUNCATED_BYTES = 512L << 10;

    private final RecordDatabase records;
    private final LogWriter logWriter;
    private final StorageHealth health;
    private final Executor compactionThread;
    private final AtomicReference<RangeSet> rangesToRetry = new AtomicReference<>(RangeSet.EMPTY);
    private final AtomicBoolean compactingStreamedFiles = new AtomicBoolean();
    private RangeSet uncompactedRanges = RangeSet.EMPTY;
    private long lastPosition;
    private long reclaimedRecordCount;
    private volatile long lastLoadCount;

    SpaceReclaimer(RecordDatabase records, LogWriter logWriter, StorageHealth health, Executor compactionThread) {
        this.records = records;
        this.logWriter = logWriter;
        this.health = health;
        this.compactionThread = compactionThread;
        this.lastLoadCount = records.cold().getLoadCount();
    }

    @Override
    public void run() {
        try {
            reclaimErasedRanges();
            records.cold().getTuner().refreshState();
            if (isLoading()) {
                lastLoadCount = records.cold().getLoadCount();
            } else if (!compactingStreamedFiles.getAndSet(true)) {
                compactionThread.execute(this::compactStreamedFiles);
            }
            if (records.getPosition() == lastPosition) {
                truncateIdleLog();
            }
            lastPosition = records.getPosition();
        } catch (IOException e) {
            reportFailure(e);
        }
    }

    /** The ranges of a move are spread over all files, so compacting before it has ended would rewrite those many times. */
    private void reclaimErasedRanges() throws IOException {
        health.getSpace().runWithReserve(records::applyErasures);
        RangeSet newRanges = records.hot().getErasedRanges().takeUnreclaimed();
        uncompactedRanges = uncompactedRanges.union(newRanges).union(rangesToRetry.getAndSet(RangeSet.EMPTY));
        if (newRanges.isEmpty()) {
            compactWhileDiskIsFull();
            compactInBackground(uncompactedRanges);
            uncompactedRanges = RangeSet.EMPTY;
        }
    }

    /** Only this thread may reopen the tables after a failed attempt, and no checkpoint waits for it while the disk is full. */
    private void compactWhileDiskIsFull() throws IOException {
        while (health.getSpace().isFull() && !uncompactedRanges.isEmpty()) {
            TokenRange range = uncompactedRanges.getRanges().getFirst();
            health.getSpace()
                    .runWithReserve(() -> records.cold()
                            .compactAfterFailure(range, records.hot().getLog().getHead()));
            uncompactedRanges = uncompactedRanges.subtract(RangeSet.of(range));
        }
    }

    /** The log is also the cache and the change log, so it is given up only if most of its records were erased. */
    private void truncateIdleLog() throws IOException {
        long erasedCount = records.hot().getErasedRecordCount() - reclaimedRecordCount;
        if (erasedCount > 0
                && records.hot().getLog().getUsedBytes(lastPosition) >= MIN_TRUNCATED_BYTES
                && erasedCount >= records.hot().countValues()) {
            logWriter.truncate();
            reclaimedRecordCount += erasedCount;
            if (erasedCount >= records.cold().getProperty("rocksdb.estimate-num-keys") / 4) {
                compactInBackground(RangeSet.ALL);
            }
        }
    }

    private void compactInBackground(RangeSet ranges) {
        for (TokenRange range : ranges.getRanges()) {
            compactionThread.execute(() -> {
                try {
                    records.cold().compact(range);
                } catch (IOException e) {
                    reportFailure(e);
                    if (health.getSpace().isFull()) {
                        rangesToRetry.accumulateAndGet(RangeSet.of(range), RangeSet::union);
                    }
                }
            });
        }
    }

    /** Takes one file per task, so that erased ranges do not wait for all of them. */
    private void compactStreamedFiles() {
        try {
            if (!health.getSpace().isFull() && !isLoading() && records.cold().compactStreamedFile()) {
                compactionThread.execute(this::compactStreamedFiles);
                return;
            }
        } catch (IOException e) {
            reportFailure(e);
        }
        compactingStreamedFiles.set(false);
    }

    /** Compacting streamed files costs several times as much as loading them, so it waits until a move or a restore has ended. */
    private boolean isLoading() {
        return records.cold().getLoadCount() != lastLoadCount;
    }

    private void reportFailure(IOException cause) {
        LOGGER.debug("Cannot reclaim space now; regular compactions will", health.reportFailure(cause));
    }
}
