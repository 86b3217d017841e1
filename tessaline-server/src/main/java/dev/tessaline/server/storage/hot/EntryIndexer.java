package dev.tessaline.server.storage.hot;

import dev.tessaline.core.store.ChangeListener;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.server.storage.format.LogEntry;
import dev.tessaline.server.storage.format.RowCodec;
import dev.tessaline.server.storage.log.FrameHeader;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Copies the entries of a durable frame to memory, and indexes them. One thread at a time uses it. */
final class EntryIndexer {
    private final Prefetcher prefetcher;
    private final HotIndex index;
    private final HeaderLog headers;
    private final ValueRing values;
    private final MemorySegment frameBuffer;
    private final ByteBuffer frameView;
    private final long cachedLogBytes;
    private final RecordBuffer record = new RecordBuffer();
    private final CRC32C checksum = new CRC32C();
    private volatile ChangeListener changeListener = ChangeListener.NONE;

    /** @param cachedLogBytes the length of log whose values all fit in memory */
    EntryIndexer(HotIndex index, HeaderLog headers, ValueRing values, MemorySegment frameBuffer, long cachedLogBytes) {
        this.index = index;
        this.headers = headers;
        this.values = values;
        prefetcher = new Prefetcher(index, headers);
        this.frameBuffer = frameBuffer;
        this.cachedLogBytes = cachedLogBytes;
        frameView = frameBuffer.asByteBuffer();
    }

    void setChangeListener(ChangeListener listener) {
        changeListener = listener;
    }

    /** Prefetches what {@link #indexFrame} looks up, and returns the size of the headers that it would add. */
    long prefetchFrame(FrameHeader frame, long payloadOffset) {
        long[] tokens = new long[frame.payloadBytes() / LogEntry.computeSizeBytes(0, 0)];
        int count = 0;
        long headerBytes = 0;
        for (long offset = payloadOffset;
                offset < payloadOffset + frame.payloadBytes() && !LogEntry.isRangeErasure(frameBuffer, offset);
                offset += LogEntry.getSizeBytes(frameBuffer, offset)) {
            tokens[count++] = LogEntry.getToken(frameBuffer, offset);
            headerBytes += HeaderLog.computeSizeBytes(LogEntry.getKeyLength(frameBuffer, offset));
        }
        prefetcher.prefetchHeaders(tokens, count);
        return headerBytes;
    }

    /** Indexes a frame without range erasures. Returns how many of its entries end a deletion. */
    int indexFrame(FrameHeader frame, long payloadOffset) {
        int deletionCount = 0;
        for (int distance = 0; distance < frame.payloadBytes(); ) {
            long offset = payloadOffset + distance;
            LogEntry.readKey(frameBuffer, offset, record);
            LogEntry.readHeader(frameBuffer, offset, record);
            indexEntry(offset, frame.getPayloadStart() + distance);
            if (!record.isAbsent()) {
                changeListener.onWrite(
                        record.getToken(), computeFingerprint(), frame.getPayloadStart() + distance, frame.position());
            }
            // No erasure follows a tombstone with a report history.
            if (record.isAbsent()
                    || (record.isTombstone() && record.getVersion().hasReportHistory())) {
                deletionCount++;
            }
            distance += LogEntry.computeSizeBytes(record.getKeyLength(), record.getValueLength());
        }
        return deletionCount;
    }

    private void indexEntry(long offset, long logPosition) {
        long head = headers.getHead();
        long token = record.getToken();
        long replaced = index.findKey(record, head, headers);
        long valueOffset = offset + LogEntry.KEY_OFFSET + record.getKeyLength();
        int valueLength = Math.max(0, record.getValueLength());
        boolean cached = replaced == HotIndex.NOT_FOUND
                || logPosition - headers.getLogPosition(replaced) <= cachedLogBytes
                || values.wasReadRecently(token);
        long valuePosition = cached ? values.append(frameBuffer, valueOffset, valueLength) : ValueRing.NOT_CACHED;
        long address = headers.append(
                frameBuffer, offset, logPosition, valuePosition, computeChecksum((int) valueOffset, valueLength));
        index.put(token, address, replaced, head, record.hasValue(), RowCodec.isPurgeCandidate(record));
        if (replaced != HotIndex.NOT_FOUND) {
            headers.markReplaced(replaced);
        }
    }

    private long computeFingerprint() {
        return RecordHeader.computeFingerprint(
                RecordHeader.HASHER.hashBytesToLong(record.getKeyBytes(), 0, record.getKeyLength()),
                record.getTimestampMicros(),
                record.getWriteId(),
                record.isTombstone(),
                record.getExpiresAtMillis());
    }

    private int computeChecksum(int offset, int length) {
        checksum.reset();
        checksum.update(frameView.limit(offset + length).position(offset));
        return (int) checksum.getValue();
    }
}
