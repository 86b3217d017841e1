package dev.tessaline.server.storage.cold;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.server.storage.format.ColdFamily;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;

/**
 * Stops automatic compactions while exports arrive. RocksDB refuses their files within the key span of a running compaction, and
 * each import would start one. See journal/range-exports.md. Thread-safe.
 */
public final class CompactionPause {
    /** The pause ends this long after the last import. */
    static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

    /** Writes need compactions more than imports do, so this many files of level 0 end a pause. */
    static final int MAX_LEVEL_0_FILE_COUNT = ColdOptions.LEVEL_0_COMPACTION_FILE_COUNT * 2;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final RocksDatabase database;
    private final LongSupplier nanoClock;
    private final BooleanSupplier lowerLevelsBehind;
    private long pauseEndNanos;

    /** The instance whose compactions are paused, if any. A reopened instance starts with them enabled. */
    private @Nullable RocksDB pausedInstance;

    /** @param lowerLevelsBehind rules out a pause while it holds */
    CompactionPause(RocksDatabase database, LongSupplier nanoClock, BooleanSupplier lowerLevelsBehind) {
        this.database = database;
        this.nanoClock = nanoClock;
        this.lowerLevelsBehind = lowerLevelsBehind;
    }

    /** Pauses compactions, and waits until {@code range} can be imported or {@code cancelled} holds. */
    public void awaitCompactions(TokenRange range, BooleanSupplier cancelled) throws IOException {
        while (!cancelled.getAsBoolean() && !prepareImport(range)) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /** Resumes the compactions if that is due. It must be called regularly. */
    synchronized void refreshState() throws IOException {
        database.run((rocks, families) -> {
            if (rocks.equals(pausedInstance)) {
                updatePause(rocks, families);
            }
        });
    }

    /** Returns whether no compaction that overlaps {@code range} is running or about to start. */
    private synchronized boolean prepareImport(TokenRange range) throws IOException {
        pauseEndNanos = nanoClock.getAsLong() + IDLE_TIMEOUT.toNanos();
        return database.read((rocks, families) -> {
            boolean level0Behind = isLevel0Behind(rocks, families);
            updatePause(rocks, families);
            return !level0Behind && !mayBeCompacting(rocks, families, range);
        });
    }

    /** A change that fails to write the options file has taken effect all the same. */
    private void updatePause(RocksDB rocks, List<ColumnFamilyHandle> families) throws RocksDBException {
        boolean pauses = nanoClock.getAsLong() - pauseEndNanos < 0
                && !isLevel0Behind(rocks, families)
                && !lowerLevelsBehind.getAsBoolean();
        if (pauses && !rocks.equals(pausedInstance)) {
            pausedInstance = rocks;
            setDisabled(rocks, families, true);
        } else if (!pauses && rocks.equals(pausedInstance)) {
            setDisabled(rocks, families, false);
            pausedInstance = null;
        }
    }

    private static boolean isLevel0Behind(RocksDB rocks, List<ColumnFamilyHandle> families) throws RocksDBException {
        return ColdStore.countLevel0Files(rocks, families) >= MAX_LEVEL_0_FILE_COUNT;
    }

    private static void setDisabled(RocksDB rocks, List<ColumnFamilyHandle> families, boolean disabled)
            throws RocksDBException {
        for (ColdFamily family : ExportFiles.UNCHANGED_FAMILIES) {
            rocks.setOptions(
                    family.getHandle(families),
                    MutableColumnFamilyOptions.builder()
                            .setDisableAutoCompactions(disabled)
                            .build());
        }
    }

    /** RocksDB does not tell which compaction has a file, so those of a family count as one. */
    private static boolean mayBeCompacting(RocksDB rocks, List<ColumnFamilyHandle> families, TokenRange range)
            throws RocksDBException {
        if (rocks.getLongProperty("rocksdb.num-running-compactions") == 0) {
            return false;
        }
        for (ColdFamily family : ExportFiles.UNCHANGED_FAMILIES) {
            List<TokenRange> spans = rocks.getColumnFamilyMetaData(family.getHandle(families)).levels().stream()
                    .flatMap(level -> level.files().stream())
                    .filter(SstFileMetaData::beingCompacted)
                    .map(TableLayers::getTokens)
                    .toList();
            if (spans.stream().anyMatch(span -> span.first() <= range.last())
                    && spans.stream().anyMatch(span -> span.last() >= range.first())) {
                return true;
            }
        }
        return false;
    }
}
