package dev.tessaline.server.storage.hot;

import static dev.tessaline.server.storage.log.FrameHeader.INT;
import static dev.tessaline.server.storage.log.FrameHeader.LONG;

import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.RecordExtension;
import dev.tessaline.server.storage.format.LogEntry;
import dev.tessaline.server.storage.format.RowCodec;
import dev.tessaline.server.storage.log.FrameHeader;
import dev.tessaline.server.storage.log.LogFile;
import dev.tessaline.server.storage.memory.PagePool;
import dev.tessaline.server.storage.memory.PagedRing;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * The entries of the log without their values, in memory and in log order. A header's address counts the bytes of all earlier ones.
 *
 * <pre>
 * position in the {@link ValueRing} (8) | log position of the entry, with two flags in its low bits (8) | CRC32C of the value (4)
 * the {@link LogEntry} up to its value | padding to a multiple of 8 bytes
 * </pre>
 *
 * In a header update, the first field is the address of its base, or {@link HotStore#NOT_FOUND}. A base that is not
 * retained is in the cold store. A frame without keys has one placeholder.
 * No header spans two pages. Threads use it as they do a {@link PagedRing}.
 *
 * <p>Headers before the head may stay in memory as <b>history</b>, which only the change log reads. So a short lap does not
 * shorten the outage after which a peer can catch up from this log.
 */
public final class HeaderLog {
    private static final int LOG_POSITION_OFFSET = 8;
    private static final int CHECKSUM_OFFSET = 16;
    private static final int ENTRY_OFFSET = 20;
    private static final long FRAME_START_FLAG = 1;
    private static final long REPLACED_FLAG = 2;
    private static final int MAX_HEADER_BYTES = computeSizeBytes(LogEntry.MAX_HEADER_BYTES);
    private static final int SHORT_KEY_BYTES = 16;

    private final MemorySegment memory;
    private final PagedRing ring;
    private final long historyBytes;
    private final long maxBytes;
    private volatile long head;
    private long tail;
    private long tailLogPosition;
    private volatile long visibleTail;

    HeaderLog(PagePool pool, Runnable pageReclaimer, StorageSettings settings) {
        memory = pool.getMemory();
        historyBytes = settings.getChangeHistoryBytes();
        maxBytes = settings.getMaxHeaderBytes();
        ring = new PagedRing(pool, pageReclaimer);
    }

    /** Returns the size of the header of an entry with that {@link LogEntry#getHeaderBytes}. */
    public static int computeSizeBytes(int entryHeaderBytes) {
        return (int) LogFile.alignUp((long) ENTRY_OFFSET + entryHeaderBytes, Long.BYTES);
    }

    public long getHead() {
        return head;
    }

    /** Returns the address after the last frame, which is set before that frame becomes visible. */
    public long getTail() {
        return visibleTail;
    }

    public long getUsedBytes() {
        return visibleTail - getHead();
    }

    public long getNextAddress(long address) {
        return skipPageEnd(address + computeSizeBytes(LogEntry.getHeaderBytes(memory, getEntryOffset(address))));
    }

    public long getLogPosition(long address) {
        return memory.get(LONG, ring.getOffset(address) + LOG_POSITION_OFFSET) & ~(FRAME_START_FLAG | REPLACED_FLAG);
    }

    public boolean isFrameStart(long address) {
        return (memory.get(LONG, ring.getOffset(address) + LOG_POSITION_OFFSET) & FRAME_START_FLAG) != 0;
    }

    /** Returns the log position of the frame that starts with the header at {@code address}. */
    public long getFramePosition(long address) {
        return getLogPosition(address) - FrameHeader.BYTES;
    }

    /** Returns the size of the entry in the log, with its value. */
    public int getEntryBytes(long address) {
        return LogEntry.getSizeBytes(memory, getEntryOffset(address));
    }

    public boolean isSmallRecord(long address) {
        return isRecord(address) && !RowCodec.isLarge(LogEntry.getValueLength(memory, getEntryOffset(address)));
    }

    /** Returns false for the placeholder of a frame without keys. */
    public boolean isKeyEntry(long address) {
        return !LogEntry.isRangeErasure(memory, getEntryOffset(address));
    }

    public boolean replacesSideRows(long address) {
        return LogEntry.replacesSideRows(memory, getEntryOffset(address));
    }

    /** Sets the key and the record of {@code target}, without loading its value. */
    public void readEntry(long address, RecordBuffer target) {
        LogEntry.readKey(memory, getEntryOffset(address), target);
        readHeader(address, target);
    }

    /** Returns whether what this thread has read so far, at {@code address} or later, was intact. */
    public boolean isRetained(long address) {
        VarHandle.loadLoadFence();
        return address >= head;
    }

    long getHistoryStart() {
        return ring.getHead();
    }

    /** Like {@link #isRetained}, but also true in the history. */
    boolean isInMemory(long address) {
        return ring.isRetained(address);
    }

    /** Appends the header of the entry at {@code entryOffset} of {@code source}, and returns its address. */
    long append(MemorySegment source, long entryOffset, long logPosition, long valuePosition, int valueChecksum) {
        int entryHeaderBytes = LogEntry.getHeaderBytes(source, entryOffset);
        long address = allocateHeader(entryHeaderBytes, logPosition);
        long offset = ring.getOffset(address);
        memory.set(LONG, offset, valuePosition);
        memory.set(INT, offset + CHECKSUM_OFFSET, valueChecksum);
        MemorySegment.copy(source, entryOffset, memory, offset + ENTRY_OFFSET, entryHeaderBytes);
        return address;
    }

    /** Drops the headers of a frame whose write has failed, if any. */
    void beginFrame() {
        tail = visibleTail;
    }

    /** Ends the headers of {@code frame}. */
    void finishFrame(FrameHeader frame) {
        if (tail == visibleTail) {
            long address = allocateHeader(LogEntry.KEY_OFFSET, frame.getPayloadStart());
            LogEntry.writePlaceholder(memory, getEntryOffset(address));
            markReplaced(address);
        }
        visibleTail = tail;
        tailLogPosition = frame.getPayloadEnd();
        trimHistory();
    }

    void advanceHead(long address) {
        head = address;
        trimHistory();
    }

    private void trimHistory() {
        for (long start = ring.getHead(); start < head; start = ring.getHead()) {
            if (visibleTail - start <= maxBytes && tailLogPosition - getLogPosition(start) < historyBytes) {
                return;
            }
            ring.advanceHead(Math.min(head, getNextPageStart(start)));
        }
    }

    /** Returns the address of the first header at or after {@code logPosition}, history included, or else {@code end}. */
    public long findAddress(long logPosition, long end) {
        return findAddress(logPosition, getHistoryStart(), end);
    }

    /** Like {@link #findAddress(long, long)}, from the header at {@code start} on. The search is linear within a page. */
    long findAddress(long logPosition, long start, long end) {
        while (true) {
            long historyStart = getHistoryStart();
            long low = Math.max(historyStart, start);
            long high = end;
            for (long middle = getNextPageStart(low); middle < high; middle = getNextPageStart(low)) {
                long probe = getNextPageStart((low + high) / 2) < high ? getNextPageStart((low + high) / 2) : middle;
                if (getLogPosition(probe) <= logPosition) {
                    low = probe;
                } else {
                    high = probe;
                }
            }
            while (low < high && getLogPosition(low) < logPosition) {
                low = getNextAddress(low);
            }
            if (isInMemory(historyStart)) {
                return low;
            }
        }
    }

    /** Returns the start of the page after that of {@code address}. Unless it is beyond the tail, a header starts there. */
    private long getNextPageStart(long address) {
        return address + ring.getContiguousBytes(address);
    }

    /** Reads from the cache lines that hold a header with a short key. */
    long peekHeader(long address) {
        long offset = ring.getOffset(address);
        return memory.get(LONG, offset)
                + memory.get(INT, offset + ENTRY_OFFSET + LogEntry.KEY_OFFSET + SHORT_KEY_BYTES);
    }

    long getToken(long address) {
        return LogEntry.getToken(memory, getEntryOffset(address));
    }

    boolean isRecord(long address) {
        return LogEntry.isRecord(memory, getEntryOffset(address));
    }

    boolean hasKey(long address, RecordBuffer key) {
        return LogEntry.hasKey(memory, getEntryOffset(address), key.getKeyBytes(), key.getKeyLength());
    }

    void readHeader(long address, RecordBuffer target) {
        long offset = getEntryOffset(address);
        LogEntry.readFixedHeader(memory, offset, target);
        if (LogEntry.hasExtension(memory, offset)) {
            byte[] extension = LogEntry.copyExtension(memory, offset);
            // The bytes of a reused page may not decode.
            if (isInMemory(address)) {
                target.setExtension(RecordExtension.fromBytes(extension, 0, extension.length));
            }
        }
    }

    boolean isHeaderUpdate(long address) {
        return LogEntry.isHeaderUpdate(memory, getEntryOffset(address));
    }

    /** Returns the address of the entry with the value of the one at {@code address}. Only that of a header update differs. */
    long getBaseAddress(long address) {
        return isHeaderUpdate(address) ? memory.get(LONG, ring.getOffset(address)) : address;
    }

    /** Completes a header update, before it is indexed. */
    void setBaseAddress(long address, long baseAddress) {
        memory.set(LONG, ring.getOffset(address), baseAddress);
    }

    long getValueLogPosition(long address) {
        return getLogPosition(address) + LogEntry.getHeaderBytes(memory, getEntryOffset(address));
    }

    int getValueChecksum(long address) {
        return memory.get(INT, ring.getOffset(address) + CHECKSUM_OFFSET);
    }

    long getValuePosition(long address) {
        return memory.get(LONG, ring.getOffset(address));
    }

    void setValuePosition(long address, long valuePosition) {
        VarHandle.storeStoreFence();
        memory.set(LONG, ring.getOffset(address), valuePosition);
    }

    /** Notes that the latest entry of the key does not need this one, which spares a checkpoint the lookup. */
    void markReplaced(long address) {
        long offset = ring.getOffset(address) + LOG_POSITION_OFFSET;
        VarHandle.storeStoreFence();
        memory.set(LONG, offset, memory.get(LONG, offset) | REPLACED_FLAG);
    }

    boolean isMarkedReplaced(long address) {
        return (memory.get(LONG, ring.getOffset(address) + LOG_POSITION_OFFSET) & REPLACED_FLAG) != 0;
    }

    private long allocateHeader(int entryHeaderBytes, long logPosition) {
        long address = tail;
        ring.extendTo(address + 1);
        memory.set(
                LONG,
                ring.getOffset(address) + LOG_POSITION_OFFSET,
                logPosition | (address == visibleTail ? FRAME_START_FLAG : 0));
        tail = skipPageEnd(address + computeSizeBytes(entryHeaderBytes));
        return address;
    }

    private long skipPageEnd(long address) {
        return ring.getContiguousBytes(address) < MAX_HEADER_BYTES ? getNextPageStart(address) : address;
    }

    private long getEntryOffset(long address) {
        return ring.getOffset(address) + ENTRY_OFFSET;
    }
}
