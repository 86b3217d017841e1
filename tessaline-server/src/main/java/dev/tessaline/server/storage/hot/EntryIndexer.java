package dev.tessaline.server.storage.hot;

import dev.tessaline.core.store.ChangeListener;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.server.storage.format.LogEntry;
import dev.tessaline.server.storage.log.FrameHeader;
import dev.tessaline.server.storage.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Copies the entries of a frame to memory, which may overlap with its write, and indexes them once it is durable. One thread at a
 * time uses it.
 */
final class EntryIndexer {
    /** What {@link #indexEntries} needs of a copied entry. */
    private static final class CopiedEntry {
        long token;
        long address;
        long replacedAddress;
        long logPosition;
        long fingerprint;
        long purgeDueMillis;
        boolean isRecord;
        boolean hasValue;
        boolean isHeaderUpdate;
        boolean endsDeletion;
    }

    private final Prefetcher prefetcher;
    private final HotIndex index;
    private final HeaderLog headers;
    private final ValueRing values;
    private final PurgeSchedule purgeSchedule;
    private final MemorySegment frameBuffer;
    private final ByteBuffer frameView;
    private final long cachedLogBytes;
    private final RecordBuffer record = new RecordBuffer();
    private final CRC32C checksum = new CRC32C();
    private final List<CopiedEntry> entries = new ArrayList<>();
    private int entryCount;
    private volatile ChangeListener changeListener = ChangeListener.NONE;

    /** @param cachedLogBytes the length of log whose values all fit in memory */
    EntryIndexer(
            HotIndex index,
            HeaderLog headers,
            ValueRing values,
            PurgeSchedule purgeSchedule,
            MemorySegment frameBuffer,
            long cachedLogBytes) {
        this.index = index;
        this.headers = headers;
        this.values = values;
        this.purgeSchedule = purgeSchedule;
        prefetcher = new Prefetcher(index, headers, values);
        this.frameBuffer = frameBuffer;
        this.cachedLogBytes = cachedLogBytes;
        frameView = NativeMemory.createUnscopedView(frameBuffer);
    }

    void setChangeListener(ChangeListener listener) {
        changeListener = listener;
    }

    /** Prefetches what {@link #copyEntries} looks up, and returns the size of the headers that it would add. */
    long prefetchFrame(FrameHeader frame, long payloadOffset) {
        long[] tokens = new long[frame.payloadBytes() / LogEntry.computeSizeBytes(0, 0)];
        int count = 0;
        long headerBytes = 0;
        for (long offset = payloadOffset;
                offset < payloadOffset + frame.payloadBytes() && !LogEntry.isRangeErasure(frameBuffer, offset);
                offset += LogEntry.getSizeBytes(frameBuffer, offset)) {
            tokens[count++] = LogEntry.getToken(frameBuffer, offset);
            headerBytes += HeaderLog.computeSizeBytes(LogEntry.getHeaderBytes(frameBuffer, offset));
        }
        prefetcher.prefetchHeaders(tokens, count);
        return headerBytes;
    }

    /** Copies the entries of a frame without range erasures. No reader can reach them yet. */
    void copyEntries(long payloadPosition, long payloadOffset, int payloadBytes) {
        entryCount = 0;
        for (int distance = 0; distance < payloadBytes; entryCount++) {
            if (entryCount == entries.size()) {
                entries.add(new CopiedEntry());
            }
            LogEntry.readKey(frameBuffer, payloadOffset + distance, record);
            LogEntry.readHeader(frameBuffer, payloadOffset + distance, record);
            copyEntry(payloadOffset + distance, payloadPosition + distance, entries.get(entryCount));
            distance += LogEntry.getSizeBytes(frameBuffer, payloadOffset + distance);
        }
    }

    /** Makes the copied entries visible, and returns how many of them end a deletion. */
    int indexEntries(long framePosition) {
        long head = headers.getHead();
        ChangeListener listener = changeListener;
        int deletionCount = 0;
        for (int entryIndex = 0; entryIndex < entryCount; entryIndex++) {
            CopiedEntry entry = entries.get(entryIndex);
            indexEntry(entry, head);
            if (entry.isRecord) {
                listener.onWrite(entry.token, entry.fingerprint, entry.logPosition, framePosition);
            }
            deletionCount += entry.endsDeletion ? 1 : 0;
        }
        return deletionCount;
    }

    private void copyEntry(long offset, long logPosition, CopiedEntry entry) {
        long replacedAddress = index.findKey(record, headers.getHead(), headers);
        long valueOffset = offset + LogEntry.getHeaderBytes(frameBuffer, offset);
        int valueLength = Math.max(0, record.getValueLength());
        boolean cached = replacedAddress == HotIndex.NOT_FOUND
                || logPosition - headers.getLogPosition(replacedAddress) <= cachedLogBytes
                || values.wasReadRecently(record.getToken());
        long valuePosition = cached ? values.append(frameBuffer, valueOffset, valueLength) : ValueRing.NOT_CACHED;
        int valueChecksum = computeChecksum((int) valueOffset, valueLength);
        entry.address = headers.append(frameBuffer, offset, logPosition, valuePosition, valueChecksum);
        entry.token = record.getToken();
        entry.replacedAddress = replacedAddress;
        entry.logPosition = logPosition;
        entry.fingerprint = record.isRestoredValue()
                ? RecordHeader.addValueChecksum(computeFingerprint(), record.getExpiresAtMillis(), valueChecksum)
                : computeFingerprint();
        entry.purgeDueMillis = RecordHeader.computePurgeDueMillis(
                record.getVersion(), record.isTombstone(), record.getExpiresAtMillis(), record.getPromise());
        entry.isRecord = !record.isAbsent();
        entry.hasValue = record.hasValue();
        entry.isHeaderUpdate = LogEntry.isHeaderUpdate(frameBuffer, offset);
        entry.endsDeletion = record.isAbsent() || record.isPermanentTombstone();
    }

    private void indexEntry(CopiedEntry entry, long head) {
        boolean purgeCandidate = entry.purgeDueMillis != Long.MAX_VALUE;
        long reference = HotIndex.createReference(entry.address, entry.hasValue, purgeCandidate);
        long replacedAddress = entry.replacedAddress;
        if (entry.isHeaderUpdate
                || replacedAddress < head
                || !index.tryReplace(entry.token, replacedAddress, reference)) {
            // The entry needs its base, or the key is new, has left the log meanwhile, or is earlier in this frame.
            headers.readEntry(entry.address, record);
            replacedAddress = index.findKey(record, head, headers);
            if (entry.isHeaderUpdate) {
                headers.setBaseAddress(
                        entry.address,
                        replacedAddress == HotIndex.NOT_FOUND
                                ? replacedAddress
                                : headers.getBaseAddress(replacedAddress));
            }
            index.put(entry.token, reference, replacedAddress, head);
        }
        if (replacedAddress != HotIndex.NOT_FOUND
                && (!entry.isHeaderUpdate || headers.isHeaderUpdate(replacedAddress))) {
            headers.markReplaced(replacedAddress);
        }
        if (purgeCandidate) {
            purgeSchedule.addRecord(entry.token, entry.purgeDueMillis);
        }
    }

    private long computeFingerprint() {
        long fingerprint = RecordHeader.computeFingerprint(
                RecordHeader.HASHER.hashBytesToLong(record.getKeyBytes(), 0, record.getKeyLength()),
                record.getTimestampMicros(),
                record.getWriteId(),
                record.isTombstone(),
                record.getExpiresAtMillis());
        return RecordHeader.addPromise(fingerprint, record.getPromise());
    }

    private int computeChecksum(int offset, int length) {
        checksum.reset();
        checksum.update(frameView.limit(offset + length).position(offset));
        return (int) checksum.getValue();
    }
}
