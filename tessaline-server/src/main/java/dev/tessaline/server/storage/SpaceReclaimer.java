package dev.tessaline.server.storage;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.storage.records.ErasedRanges;
import dev.tessaline.server.storage.records.LogChange;
import dev.tessaline.server.storage.records.RecordDatabase;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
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
    private long lastPosition;
    private long reclaimedRecordCount;

    SpaceReclaimer(RecordDatabase records, LogWriter logWriter, StorageHealth health, Executor compactionThread) {
        this.records = records;
        this.logWriter = logWriter;
        this.health = health;
        this.compactionThread = compactionThread;
    }

    @Override
    public void run() {
        try {
            reclaimErasedRanges();
            records.cold().adjustBlobCollection();
            if (records.getPosition() == lastPosition) {
                truncateIdleLog();
            }
            lastPosition = records.getPosition();
        } catch (IOException e) {
            reportFailure(e);
        }
    }

    /** Applies range erasures to the cold store ahead of their checkpoint, which will apply them again. */
    private void reclaimErasedRanges() throws IOException {
        ErasedRanges erasedRanges = records.hot().getErasedRanges();
        RangeSet ranges = erasedRanges.takeUnreclaimed();
        RangeSet hidden = ranges.intersect(erasedRanges.getUnion());
        if (records.cold().isEmpty(hidden)) {
            compactInBackground(ranges.subtract(hidden));
            return;
        }
        List<LogChange> erasures = hidden.getRanges().stream()
                .<LogChange>map(LogChange.OfRange::new)
                .toList();
        records.cold().write(erasures, records.hot().getLog().getHead());
        records.cold().flush();
        compactInBackground(ranges);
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
                }
            });
        }
    }

    private void reportFailure(IOException cause) {
        LOGGER.debug("Cannot reclaim space now; regular compactions will", health.reportFailure(cause));
    }
}
