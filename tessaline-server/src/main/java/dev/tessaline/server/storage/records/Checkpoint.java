package dev.tessaline.server.storage.records;

import dev.tessaline.server.storage.log.FrameHeader;
import dev.tessaline.server.storage.log.RingLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** One advance of the log's head: it copies the entries that are still the latest of their keys to the cold store. */
public final class Checkpoint {
    private static final long BATCH_BYTES = 256L << 10;

    private final HotStore hot;
    private final ColdStore cold;
    private final RingLog log;
    private final List<LogChange> batch = new ArrayList<>();
    private long batchBytes;

    public Checkpoint(RecordDatabase records) {
        hot = records.hot();
        cold = records.cold();
        log = hot.getLog();
    }

    /** Moves the head to the first frame at or after {@code target}, or else to the end. A failure leaves it unchanged. */
    public void advanceTo(long target) throws IOException {
        long end = Math.min(target, hot.getPosition());
        long position = log.getHead();
        while (position < end) {
            FrameHeader frame = Objects.requireNonNull(log.readHeader(position));
            hot.prefetchIndex(frame);
            hot.visitEntries(frame, this::addIfLive);
            position = log.getNextPosition(frame);
            if (batchBytes >= BATCH_BYTES) {
                writeBatch(log.getHead());
            }
        }
        writeBatch(position);
        // Invariant: the cold store is durable, and no longer hidden by erasures, before the log forgets anything.
        cold.flush();
        hot.getErasedRanges().removeBefore(position);
        log.advanceHead(position);
    }

    private void addIfLive(long position, LogEntry entry) {
        if (entry.isRangeErasure() || hot.isLatest(position, entry)) {
            batch.add(entry.decodeChange());
            batchBytes += entry.getSizeBytes();
        }
    }

    private void writeBatch(long checkpoint) throws IOException {
        cold.write(batch, checkpoint);
        batch.clear();
        batchBytes = 0;
    }
}
