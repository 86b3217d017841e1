package dev.tessaline.server.storage.records;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.cold.ColdStore;
import dev.tessaline.server.storage.directory.DataDirectory;
import dev.tessaline.server.storage.format.LogChange;
import dev.tessaline.server.storage.format.LogEntry;
import dev.tessaline.server.storage.log.FrameHeader;
import dev.tessaline.server.storage.log.RingLog;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Empties a log into the cold store without indexing it, because its keys exceed the memory. The first pass verifies the log and
 * collects its range erasures. The second copies each entry that no later erasure covers, overwritten ones included, in log order.
 * The head moves only at the end, so after a crash the log still hides every row that was copied.
 */
final class LogDrain {
    private static final long BATCH_BYTES = 1L << 20;

    private final ColdStore cold;
    private final long head;
    private final RecordBuffer record = new RecordBuffer();

    /** The erasures of the frames that the second pass has not reached, by position. */
    private final NavigableMap<Long, List<TokenRange>> erasures = new TreeMap<>();

    private final NavigableMap<Key, LogChange.OfKey> batch = new TreeMap<>();
    private RangeSet laterErasedRanges = RangeSet.EMPTY;
    private long batchBytes;

    private LogDrain(ColdStore cold) throws IOException {
        this.cold = cold;
        head = cold.loadCheckpoint();
    }

    static void emptyLog(DataDirectory directory, StorageSettings settings) throws IOException {
        try (var cold = new ColdStore(directory, settings)) {
            cold.getPacer().setUnlimited(true);
            var drain = new LogDrain(cold);
            try (RingLog log = RecordDatabase.openLog(directory, drain.head, settings)) {
                drain.applyErasures(log);
            }
            try (RingLog log = RecordDatabase.openLog(directory, drain.head, settings)) {
                drain.copyEntries(log);
                log.advanceHead(log.getTail());
                log.truncateIfEmpty(settings.getLogBytes());
            }
        }
    }

    private void applyErasures(RingLog log) throws IOException {
        MemorySegment buffer = log.getFrameBuffer();
        log.replayFrames((frame, offset) -> {
            if (frame.payloadBytes() > 0 && LogEntry.isRangeErasure(buffer, offset)) {
                erasures.put(frame.position(), LogEntry.decodeRanges(buffer, offset, frame.payloadBytes()));
            }
            return true;
        });
        cold.requireLogPosition(log.getTail());
        RangeSet unappliedRanges = getErasedRangesFrom(cold.getErasurePosition());
        if (!unappliedRanges.isEmpty()) {
            cold.eraseRanges(unappliedRanges, log.getTail(), head);
        }
    }

    private void copyEntries(RingLog log) throws IOException {
        laterErasedRanges = getErasedRangesFrom(head);
        log.replayFrames((frame, offset) -> {
            if (erasures.remove(frame.position()) != null) {
                laterErasedRanges = getErasedRangesFrom(head);
            } else {
                copyFrame(frame, log.getFrameBuffer(), offset);
            }
            return true;
        });
        writeBatch(log.getTail());
        cold.flush();
    }

    private void copyFrame(FrameHeader frame, MemorySegment buffer, long payloadOffset) throws IOException {
        long endOffset = payloadOffset + frame.payloadBytes();
        for (long offset = payloadOffset; offset < endOffset; offset += LogEntry.getSizeBytes(buffer, offset)) {
            if (laterErasedRanges.contains(LogEntry.getToken(buffer, offset))) {
                continue;
            }
            LogEntry.readKey(buffer, offset, record);
            LogEntry.readRecord(buffer, offset, record);
            Key key = record.toKey();
            if (LogEntry.isHeaderUpdate(buffer, offset)) {
                // The base is missing or wrong only if a later entry, which is copied afterwards, has replaced it.
                VersionedValue base = readCopiedRecord(key);
                if (base == null || base.value() == null) {
                    continue;
                }
                record.shareValue(base.value());
            }
            // An unfinished checkpoint may have copied a later entry of the key, with side rows.
            batch.put(key, new LogChange.OfKey(key, record.toRecord(), true));
            batchBytes += LogEntry.estimateSizeBytes(record);
            if (batchBytes >= BATCH_BYTES) {
                writeBatch(head);
            }
        }
    }

    private @Nullable VersionedValue readCopiedRecord(Key key) throws IOException {
        LogChange.OfKey change = batch.get(key);
        if (change != null) {
            return change.value();
        }
        RecordBuffer copied = RecordBuffer.of(key, null);
        cold.getReader().read(copied, VersionedValue.MAX_VALUE_BYTES);
        return copied.toRecord();
    }

    private void writeBatch(long checkpoint) throws IOException {
        cold.write(new ArrayList<>(batch.values()), checkpoint);
        batch.clear();
        batchBytes = 0;
    }

    private RangeSet getErasedRangesFrom(long position) {
        return RangeSet.of(erasures.tailMap(position).values().stream()
                .flatMap(List::stream)
                .toList());
    }
}
