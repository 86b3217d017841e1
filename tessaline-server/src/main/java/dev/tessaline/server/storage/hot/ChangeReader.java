package dev.tessaline.server.storage.hot;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.ChangePage;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.RecordStore;
import dev.tessaline.server.storage.log.FrameHeader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the change log from the {@link HeaderLog}, so it never needs the disk. Confined to one thread. */
public final class ChangeReader {
    /** Bounds the time of one read that finds few changes in its ranges. */
    private static final long MAX_EXAMINED_BYTES = 8L << 20;

    private final HotStore hot;
    private final HeaderLog headers;
    private final RecordBuffer record = new RecordBuffer();
    private final List<RecordHeader> changes = new ArrayList<>();
    private long keyBytes;

    public ChangeReader(HotStore hot) {
        this.hot = hot;
        headers = hot.getHeaders();
    }

    /** Reads whole frames from {@code cursor}, whose epoch id the result repeats; null if no retained frame starts there. */
    public @Nullable ChangePage readChanges(ChangeCursor cursor, RangeSet ranges, int maxCount) {
        long completePosition = hot.getDurablePosition();
        long next = hot.getPosition();
        if (cursor.position() >= next) {
            return cursor.position() > next ? null : new ChangePage(changes, cursor, next >= completePosition);
        }
        long end = headers.getTail();
        long start = headers.findAddress(cursor.position() + FrameHeader.BYTES, end);
        if (start >= end || !headers.isFrameStart(start) || headers.getFramePosition(start) != cursor.position()) {
            return null;
        }
        for (long address = start;
                address < end && headers.isInMemory(start);
                address = headers.getNextAddress(address)) {
            if (headers.isFrameStart(address)
                    && (headers.getFramePosition(address) >= next
                            || changes.size() >= maxCount
                            || keyBytes >= RecordStore.MAX_PAGE_KEY_BYTES
                            || address - start >= MAX_EXAMINED_BYTES)) {
                next = headers.getFramePosition(address);
                break;
            }
            if (headers.isRecord(address) && ranges.contains(headers.getToken(address))) {
                addChange(address);
            }
        }
        return headers.isInMemory(start)
                ? new ChangePage(changes, new ChangeCursor(cursor.epochId(), next), next >= completePosition)
                : null;
    }

    /** Reads the headers of the records at the ascending {@code positions}; null if one of them is no longer retained. */
    public @Nullable List<RecordHeader> readChangesAt(long[] positions) {
        long end = headers.getTail();
        long address = headers.getHistoryStart();
        for (long position : positions) {
            address = headers.findAddress(position, address, end);
            if (address >= end || headers.getLogPosition(address) != position) {
                return null;
            }
            addChange(address);
            if (!headers.isInMemory(address)) {
                return null;
            }
        }
        return changes;
    }

    private void addChange(long address) {
        headers.readEntry(address, record);
        RecordHeader header = record.toHeader();
        if (header != null) {
            changes.add(header);
            keyBytes += record.getKeyLength();
        }
    }
}
