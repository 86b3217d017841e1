package dev.tessaline.server.storage;

import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.storage.format.LogEntry;
import dev.tessaline.server.storage.format.RowCodec;
import dev.tessaline.server.storage.hot.HeaderLog;
import dev.tessaline.server.storage.log.RingLog;
import dev.tessaline.server.storage.memory.TokenHash;
import java.lang.foreign.MemorySegment;

/** The entries of the next frame, in the log's frame buffer, with a hash table of their keys. Used by the appending thread. */
final class FrameBuilder {
    static final long NOT_FOUND = 0;

    private static final int MAX_SHARED_FRAME_BYTES = 4 << 20;
    private static final int MAX_KEY_COUNT = 16_384;
    private static final int CELL_COUNT = 2 * MAX_KEY_COUNT;

    private final RingLog log;
    private final MemorySegment buffer;
    private final long maxHeaderBytes;

    /** The offset of the latest entry of each key, with linear probing. */
    private final int[] cells = new int[CELL_COUNT];

    private final int[] occupiedCells = new int[MAX_KEY_COUNT];
    private int keyCount;
    private long payloadOffset;
    private int payloadBytes;
    private long headerBytes;
    private int largeValueBytes;
    private boolean extended;

    /** @param maxHeaderBytes the space that one frame may take in the {@link HeaderLog} */
    FrameBuilder(RingLog log, long maxHeaderBytes) {
        this.log = log;
        this.maxHeaderBytes = maxHeaderBytes;
        buffer = log.getFrameBuffer();
    }

    /** Starts an empty frame at the tail of the log. */
    void clear() {
        while (keyCount > 0) {
            cells[occupiedCells[--keyCount]] = 0;
        }
        payloadOffset = log.getPayloadOffset();
        payloadBytes = 0;
        headerBytes = 0;
        largeValueBytes = 0;
        extended = false;
    }

    long getPayloadOffset() {
        return payloadOffset;
    }

    int getPayloadBytes() {
        return payloadBytes;
    }

    int getLargeValueBytes() {
        return largeValueBytes;
    }

    boolean hasKeys() {
        return keyCount > 0;
    }

    boolean hasExtensions() {
        return extended;
    }

    boolean hasSpace(int entryBytes) {
        return payloadBytes == 0
                || (payloadBytes + entryBytes <= MAX_SHARED_FRAME_BYTES
                        && headerBytes < maxHeaderBytes
                        && keyCount < MAX_KEY_COUNT);
    }

    /** The parameters are those of {@link LogEntry#write}. */
    void addEntry(RecordBuffer record, byte[] valueSource, int valueOffset, boolean replacesSideRows) {
        long offset = payloadOffset + payloadBytes;
        LogEntry.write(buffer, offset, record, valueSource, valueOffset, replacesSideRows);
        payloadBytes += LogEntry.getSizeBytes(buffer, offset);
        headerBytes += HeaderLog.computeSizeBytes(LogEntry.getHeaderBytes(buffer, offset));
        extended |= !record.getExtension().isNone();
        largeValueBytes += RowCodec.isLarge(record.getValueLength()) ? record.getValueLength() : 0;
        int cell = findCell(record);
        if (cells[cell] == NOT_FOUND) {
            occupiedCells[keyCount++] = cell;
        }
        cells[cell] = (int) offset;
    }

    /** Makes the latest entry of {@code key}, which has an empty value, a header update. */
    void markHeaderUpdate(RecordBuffer key) {
        LogEntry.markHeaderUpdate(buffer, findEntry(key));
    }

    void addRangeErasure(TokenRange range) {
        LogEntry.writeRangeErasure(buffer, payloadOffset + payloadBytes, range);
        payloadBytes += LogEntry.computeSizeBytes(0, 0);
    }

    /** Returns the offset of the latest entry of {@code key}, or {@link #NOT_FOUND}. */
    long findEntry(RecordBuffer key) {
        return cells[findCell(key)];
    }

    /** Does for the entry at {@code offset} what {@link StateLoader#readState} does for a stored record. */
    boolean readState(long offset, RecordBuffer present) {
        LogEntry.readHeader(buffer, offset, present);
        return RowCodec.needsSideRows(present) || LogEntry.replacesSideRows(buffer, offset);
    }

    private int findCell(RecordBuffer key) {
        int cell = (int) TokenHash.chooseIndex(key.getToken(), CELL_COUNT);
        while (cells[cell] != NOT_FOUND
                && !(LogEntry.getToken(buffer, cells[cell]) == key.getToken()
                        && LogEntry.hasKey(buffer, cells[cell], key.getKeyBytes(), key.getKeyLength()))) {
            cell = (cell + 1) % CELL_COUNT;
        }
        return cell;
    }
}
