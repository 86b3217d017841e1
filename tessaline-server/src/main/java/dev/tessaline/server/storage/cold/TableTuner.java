package dev.tessaline.server.storage.cold;

import dev.tessaline.server.storage.format.ColdFamily;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LevelMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Keeps the space of overwritten rows in proportion to the data. RocksDB by itself prefers level 0 to the lower levels, and
 * lets those grow to a multiple of the data. See journal/large-tables.md. Thread-safe.
 */
public final class TableTuner {
    /** A compaction needs free space for the blob files that it rewrites, so a large store rewrites a smaller fraction. */
    private static final double SMALL_STORE_BLOB_FRACTION = 0.25;

    private static final double LARGE_STORE_BLOB_FRACTION = 0.08;

    /**
     * The debt is 1 if the other levels have this fraction of the last one. A compaction from level 0 rewrites the whole next level,
     * so a larger fraction costs its space twice, and more writes.
     */
    private static final double MAX_UPPER_LEVELS_FRACTION = 0.2;

    /** The debt is 1 if the blob files have this fraction of garbage. */
    private static final double MAX_GARBAGE_FRACTION = 0.25;

    private final RocksDatabase database;
    private final long upperLevelsBytes;
    private final CompactionPause compactionPause;
    private volatile boolean large;
    private volatile double debt;

    /** The instance on which blob collection is switched on, if any. A reopened instance starts with it off. */
    private @Nullable RocksDB collectingInstance;

    TableTuner(RocksDatabase database, ColdOptions options) {
        this.database = database;
        upperLevelsBytes = options.getUpperLevelsBytes();
        compactionPause = new CompactionPause(database, System::nanoTime, () -> debt > 1);
    }

    public CompactionPause getCompactionPause() {
        return compactionPause;
    }

    /** Measures the tables, switches the collection of blob files on or off, and ends a pause of compactions. */
    public synchronized void refreshState() throws IOException {
        compactionPause.refreshState();
        database.run((rocks, families) -> {
            long blobBytes = rocks.getAggregatedLongProperty("rocksdb.live-blob-file-size");
            long garbageBytes = rocks.getAggregatedLongProperty("rocksdb.live-blob-file-garbage-size");
            boolean collects = garbageBytes > ColdOptions.MAX_BLOB_GARBAGE_FRACTION * blobBytes;
            large = blobBytes + rocks.getAggregatedLongProperty("rocksdb.live-sst-files-size") > upperLevelsBytes;
            debt = Math.max(
                    measureLevelOverhead(rocks) / MAX_UPPER_LEVELS_FRACTION,
                    computeOverheadFraction(garbageBytes, blobBytes) / MAX_GARBAGE_FRACTION);
            // RocksDB would rewrite the oldest blob files at each compaction, which makes a bulk load quadratic.
            if (collects != rocks.equals(collectingInstance)) {
                rocks.setOptions(
                        ColdFamily.LARGE_VALUES.getHandle(families),
                        MutableColumnFamilyOptions.builder()
                                .setEnableBlobGarbageCollection(collects)
                                .setBlobGarbageCollectionAgeCutoff(
                                        large ? LARGE_STORE_BLOB_FRACTION : SMALL_STORE_BLOB_FRACTION)
                                .build());
                collectingInstance = collects ? rocks : null;
            }
        });
    }

    /** Returns the space that awaits compactions, as a multiple of what is acceptable. */
    double getDebt() {
        return debt;
    }

    /** Returns whether the tables have outgrown their upper levels. */
    boolean isLarge() {
        return large;
    }

    private double measureLevelOverhead(RocksDB rocks) throws RocksDBException {
        if (rocks.getLongProperty("rocksdb.estimate-pending-compaction-bytes") == 0) {
            return 0;
        }
        List<LevelMetaData> levels = rocks.getColumnFamilyMetaData().levels();
        // A file whose sequence numbers are 0, such as an imported one, replaces no row on any level.
        long overheadBytes = levels.subList(0, levels.size() - 1).stream()
                .flatMap(level -> level.files().stream())
                .filter(file -> file.largestSeqno() > 0)
                .mapToLong(SstFileMetaData::size)
                .sum();
        return computeOverheadFraction(
                overheadBytes, levels.stream().mapToLong(LevelMetaData::size).sum() - overheadBytes);
    }

    private double computeOverheadFraction(long overheadBytes, long dataBytes) {
        return (double) overheadBytes / (dataBytes + 2 * upperLevelsBytes);
    }
}
