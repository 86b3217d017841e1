package dev.tessaline.server.storage.records;

import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.format.LogEntry;
import dev.tessaline.server.storage.log.FrameHeader;
import dev.tessaline.server.storage.log.RingLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * One advance of the log's head: it copies the entries that are still the latest of their keys to the cold store. It
 * copies them in token order, in which a memtable takes and flushes them without cache misses.
 */
public final class Checkpoint {
    private static final long BATCH_BYTES = 256L << 10;

    /** A sort key is the top of an entry's token above this many bits of its distance from the start of the run. */
    private static final int DISTANCE_BIT_COUNT = 28;

    private static final long DISTANCE_MASK = (1L << DISTANCE_BIT_COUNT) - 1;
    private static final long MAX_RUN_BYTES = DISTANCE_MASK / 2;

    private final RecordDatabase records;
    private final HotStore hot;
    private final ColdStore cold;
    private final RingLog log;
    private final List<LogChange> batch = new ArrayList<>();
    private long batchBytes;

    public Checkpoint(RecordDatabase records) {
        this.records = records;
        hot = records.hot();
        cold = records.cold();
        log = hot.getLog();
    }

    /** Moves the head to the first frame at or after {@code target}, or else to the end. A failure leaves it unchanged. */
    public void advanceTo(long target) throws IOException {
        long end = Math.min(target, hot.getPosition());
        hot.beginCheckpoint(end);
        // Range erasures go first: whatever is still the latest of its key was written after them.
        records.applyErasures();
        long position = log.getHead();
        while (position < end) {
            position = copyRun(position, Math.min(end, position + MAX_RUN_BYTES));
        }
        writeBatch(position);
        // Invariant: the cold store is durable, and no longer hidden by erasures, before the log forgets anything.
        cold.flush();
        log.advanceHead(position);
    }

    /**
     * Copies the frames that start before {@code end}, and returns the position after them.
     */
    private long copyRun(long start, long end) throws IOException {
        LongStream.Builder sortKeys = LongStream.builder();
        long next = start;
        while (next < end) {
            FrameHeader frame = Objects.requireNonNull(log.readHeader(next));
            hot.prefetchFrame(frame);
            hot.prefetchIndex(frame);
            hot.visitEntries(frame, (position, entry) -> {
                if (!entry.isRangeErasure() && hot.isLatest(position, entry)) {
                    sortKeys.add((entry.getToken() & ~DISTANCE_MASK) | (position - start));
                }
            });
            next = log.getNextPosition(frame);
        }
        for (long sortKey : sortKeys.build().sorted().toArray()) {
            copyEntry(hot.readEntry(start + (sortKey & DISTANCE_MASK)));
        }
        return next;
    }

    private void copyEntry(LogEntry entry) throws IOException {
        batch.add(entry.decodeChange());
        batchBytes += entry.getSizeBytes();
        if (batchBytes >= BATCH_BYTES) {
            writeBatch(log.getHead());
        }
    }

    private void writeBatch(long checkpoint) throws IOException {
        cold.requireLogPosition(hot.getDurablePosition());
        cold.write(batch, checkpoint);
        batch.clear();
        batchBytes = 0;
    }
}
