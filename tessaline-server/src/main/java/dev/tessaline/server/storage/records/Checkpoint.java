package dev.tessaline.server.storage.records;

import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.format.LogEntry;
import dev.tessaline.server.storage.hot.HeaderLog;
import dev.tessaline.server.storage.hot.HotStore;
import dev.tessaline.server.storage.log.LogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * One advance of the log's head: it copies the entries that are still {@linkplain HotStore#isLive live} to the cold
 * store. It copies runs of them in key order, in which a memtable takes them with few cache misses. Of an overwritten entry it reads
 * only the header in memory.
 */
public final class Checkpoint {
    private static final long BATCH_BYTES = 256L << 10;
    private static final long RUN_BYTES = 4L << 20;
    private static final int READ_AHEAD_BYTES = 256 << 10;

    private final RecordDatabase records;
    private final HotStore hot;
    private final HeaderLog headers;
    private final ColdStore cold;
    private final RecordBuffer record = new RecordBuffer();
    private final List<LogChange.OfKey> run = new ArrayList<>();
    private long runBytes;

    public Checkpoint(RecordDatabase records) {
        this.records = records;
        hot = records.hot();
        headers = hot.getHeaders();
        cold = records.cold();
    }

    /** Moves the head to the first frame at or after {@code target}, or else to the end. A failure leaves it unchanged. */
    public void advanceTo(long target) throws IOException {
        long position = hot.getPosition();
        long endAddress = headers.getTail();
        long end = Math.min(target, position);
        hot.beginCheckpoint(end);
        // Range erasures go first: whatever is still the latest of its key was written after them.
        records.applyErasures();
        long address = headers.getHead();
        try (LogReader reader = hot.getLog().openReader(READ_AHEAD_BYTES)) {
            for (; address < endAddress; address = headers.getNextAddress(address)) {
                if (headers.isFrameStart(address) && headers.getFramePosition(address) >= end) {
                    position = headers.getFramePosition(address);
                    break;
                }
                if (hot.isLive(address)) {
                    copyEntry(address, reader);
                }
            }
        }
        writeRun(position);
        // Invariant: the cold store is durable, and no longer hidden by erasures, before the log forgets anything.
        cold.flush();
        hot.advanceHead(address, position);
    }

    private void copyEntry(long address, LogReader reader) throws IOException {
        headers.readEntry(address, record);
        if (hot.isHeaderUpdate(address, record)) {
            if (cold.hasFailedWrite()) {
                // Only a write reopens the tables, which may hold the base.
                cold.write(List.of(), hot.getLog().getHead());
            }
            if (!records.loadBaseValue(address, record, VersionedValue.MAX_VALUE_BYTES)) {
                return;
            }
        } else if (record.hasValue() && !hot.loadValue(address, record, reader)) {
            throw new IllegalStateException("the head passed address %d during a checkpoint".formatted(address));
        }
        var change = new LogChange.OfKey(record.toKey(), record.toRecord(), headers.replacesSideRows(address));
        run.add(change);
        runBytes += computeSizeBytes(change);
        if (runBytes >= RUN_BYTES) {
            writeRun(hot.getLog().getHead());
        }
    }

    private void writeRun(long checkpoint) throws IOException {
        run.sort(Comparator.comparing(LogChange.OfKey::key));
        cold.requireLogPosition(hot.getDurablePosition());
        List<LogChange> batch = new ArrayList<>();
        long batchBytes = 0;
        for (LogChange.OfKey change : run) {
            batch.add(change);
            batchBytes += computeSizeBytes(change);
            if (batchBytes >= BATCH_BYTES) {
                cold.write(batch, hot.getLog().getHead());
                cold.getPacer().delayCheckpoint(batchBytes);
                batch.clear();
                batchBytes = 0;
            }
        }
        cold.write(batch, checkpoint);
        run.clear();
        runBytes = 0;
    }

    private static int computeSizeBytes(LogChange.OfKey change) {
        return LogEntry.estimateSizeBytes(change.key(), change.value());
    }
}
