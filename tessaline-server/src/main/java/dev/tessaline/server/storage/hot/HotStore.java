package dev.tessaline.server.storage.hot;

import dev.tessaline.core.ring.KeyTokens;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.ChangeListener;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.server.storage.format.LogEntry;
import dev.tessaline.server.storage.log.FrameHeader;
import dev.tessaline.server.storage.log.LogReader;
import dev.tessaline.server.storage.log.RingLog;
import dev.tessaline.server.storage.memory.PagePool;
import dev.tessaline.server.storage.memory.StorageSettings;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.LongStream;

/**
 * The records in the log. If the log has an entry for a key, the latest one is the key's state, whatever the cold store holds.
 *
 * <p>Reads take no lock and may run on any thread. A reader notes the head before it consults the index: a key that has
 * no entry from that head on is then in the cold store, or nowhere. If the head passes an entry while it is being read,
 * the reader starts again rather than turn to the cold store, because a checkpoint skips overwritten entries.
 *
 * <p>The latest entry may be a header update, whose value is that of an earlier entry or of the cold store's record. A
 * checkpoint therefore copies the base of such an entry, although it is not the latest.
 */
public final class HotStore implements Closeable {
    /** The address of a key that has no entry. */
    public static final long NOT_FOUND = HotIndex.NOT_FOUND;

    /** Above the limit for appends, so that a log always opens with the memory setting that wrote it. */
    private static final double MAX_REPLAYED_HEADER_FRACTION = 0.625;

    private static final int POOL_DIVISOR_PER_SWEEP = 4;

    /** The distinct tokens that the log has in {@code range}, in ascending order. */
    public record TokenRun(TokenRange range, PrimitiveIterator.OfLong tokens) {}

    /** The latest entry of a key, whose value is not loaded at first. */
    public record Row(long address, RecordBuffer record) {}

    private final RingLog log;
    private final PagePool pool;
    private final ValueRing values;
    private final HeaderLog headers;
    private final HotIndex index = new HotIndex();
    private final EntryIndexer indexer;
    private final ErasedRanges erasedRanges = new ErasedRanges();
    private final LongAdder erasedRecordCount = new LongAdder();

    /** Guards changes of {@link #values} and {@link #headers}. Nobody holds it during I/O. */
    private final ReentrantLock memoryLock = new ReentrantLock();

    private final PurgeSchedule purgeSchedule = new PurgeSchedule(memoryLock);

    private volatile long durablePosition;
    private volatile long visiblePosition;
    private volatile long checkpointEnd;
    private long sweptAddress;
    private List<TokenRange> preparedRanges = List.of();

    /** Takes ownership of {@code log} and {@code pool}. The caller then publishes the frames of the log. */
    public HotStore(RingLog log, PagePool pool, StorageSettings settings) {
        this.log = log;
        this.pool = pool;
        values = new ValueRing(pool);
        headers = new HeaderLog(pool, values::evictOldestPage, settings);
        indexer = new EntryIndexer(index, headers, values, purgeSchedule, log.getFrameBuffer(), settings.getLogBytes());
        durablePosition = log.getHead();
        visiblePosition = log.getHead();
    }

    public RingLog getLog() {
        return log;
    }

    public PagePool getPool() {
        return pool;
    }

    public HeaderLog getHeaders() {
        return headers;
    }

    public PurgeSchedule getPurgeSchedule() {
        return purgeSchedule;
    }

    public ErasedRanges getErasedRanges() {
        return erasedRanges;
    }

    /** Returns the position up to which the log is durable and indexed. */
    public long getPosition() {
        return visiblePosition;
    }

    /** Returns a durable position beyond which no read has seen anything. */
    public long getDurablePosition() {
        return durablePosition;
    }

    /** Returns a position from which on no checkpoint, running or failed, has copied a frame that was written since the opening. */
    public long getCheckpointEnd() {
        return checkpointEnd;
    }

    /** Returns an address of the headers that follows every entry which the index has shown, or has replaced another by. */
    public long awaitIndexedTail() {
        memoryLock.lock();
        try {
            return headers.getTail();
        } finally {
            memoryLock.unlock();
        }
    }

    /** Announces that a checkpoint will copy the frames that start before {@code end}. For the checkpoint thread. */
    public void beginCheckpoint(long end) {
        if (end > checkpointEnd) {
            checkpointEnd = end;
        }
    }

    /** Forgets the frames before the one at {@code logPosition}, whose headers start at {@code address}. */
    public void advanceHead(long address, long logPosition) {
        memoryLock.lock();
        try {
            headers.advanceHead(address);
            log.advanceHead(logPosition);
        } finally {
            memoryLock.unlock();
        }
    }

    /** Returns how many records were finally deleted, or erased from the log with their range, since the head at the opening. */
    public long getErasedRecordCount() {
        return erasedRecordCount.sum();
    }

    public long countIndexCells() {
        return index.countAllocatedCells();
    }

    public long countValues() {
        return index.countValues(headers.getHead());
    }

    /**
     * Copies the frame at {@code position} to memory, whose payload is at {@code payloadOffset} of the frame buffer. A frame holds
     * either range erasures or other entries. For the appending thread.
     */
    public void prepareFrame(long position, long payloadOffset, int payloadBytes) {
        boolean hasRanges = payloadBytes > 0 && LogEntry.isRangeErasure(log.getFrameBuffer(), payloadOffset);
        preparedRanges =
                hasRanges ? LogEntry.decodeRanges(log.getFrameBuffer(), payloadOffset, payloadBytes) : List.of();
        memoryLock.lock();
        try {
            headers.beginFrame();
            indexer.copyEntries(position + FrameHeader.BYTES, payloadOffset, hasRanges ? 0 : payloadBytes);
        } finally {
            memoryLock.unlock();
        }
    }

    /** Makes the prepared frame visible, which is now the last durable one. For the appending thread. */
    public void publishFrame(FrameHeader frame) {
        durablePosition = log.getTail();
        if (!preparedRanges.isEmpty()) {
            // The cold records are hidden first. Otherwise removing a key from the index would expose an older version.
            erasedRanges.add(frame.position(), preparedRanges);
            preparedRanges.forEach(range -> erasedRecordCount.add(index.removeRange(range, headers.getHead())));
        }
        memoryLock.lock();
        try {
            erasedRecordCount.add(indexer.indexEntries(frame.position()));
            headers.finishFrame(frame);
        } finally {
            memoryLock.unlock();
        }
        visiblePosition = durablePosition;
    }

    /** Publishes a frame of an earlier process, unless its headers would leave too little memory for values. */
    public boolean tryReplayFrame(FrameHeader frame, long payloadOffset) {
        long headerBytes = indexer.prefetchFrame(frame, payloadOffset);
        if (headers.getUsedBytes() + headerBytes
                > MAX_REPLAYED_HEADER_FRACTION * pool.getMemory().byteSize()) {
            return false;
        }
        prepareFrame(frame.position(), payloadOffset, frame.payloadBytes());
        publishFrame(frame);
        return true;
    }

    /**
     * Frees some of the index's expired space, after each frame. The sweep completes a cycle whenever the log has received half as
     * many headers as it can hold, which bounds the expired cells however large the frames are. For the commit thread.
     */
    public void sweepIndex() {
        long cycleBytes = pool.getMemory().byteSize() / POOL_DIVISOR_PER_SWEEP;
        long addedBytes = Math.min(headers.getTail() - sweptAddress, cycleBytes);
        sweptAddress = headers.getTail();
        for (long count = Math.ceilDiv(addedBytes * KeyTokens.SLOT_COUNT, cycleBytes); count > 0; count--) {
            index.sweepNextTables(headers.getHead());
        }
    }

    public Prefetcher createPrefetcher() {
        return new Prefetcher(index, headers, values);
    }

    /** Returns false if the log has no entry with {@code token}. */
    public boolean mayContain(long token) {
        return index.findToken(token, headers.getHead()) != NOT_FOUND;
    }

    /**
     * Reads the latest entry of {@code key} into {@code target}, without its key and value.
     *
     * @return the address of its header, or {@link #NOT_FOUND}
     */
    public long readHeader(RecordBuffer key, RecordBuffer target) {
        while (true) {
            long address = index.findKey(key, headers.getHead(), headers);
            if (address == NOT_FOUND) {
                return NOT_FOUND;
            }
            headers.readHeader(address, target);
            if (headers.isRetained(address)) {
                return address;
            }
        }
    }

    /** Returns whether {@code record}, which was read at {@code address}, is a header update. */
    public boolean isHeaderUpdate(long address, RecordBuffer record) {
        return record.getValueLength() == 0 && headers.isHeaderUpdate(address);
    }

    /**
     * Reads the base of the header update at {@code address} into {@code target}, without its key and value.
     *
     * @return the address of the base, or {@link #NOT_FOUND} if the log does not have it
     */
    public long readBaseHeader(long address, RecordBuffer target) {
        long baseAddress = headers.getBaseAddress(address);
        if (!headers.isRetained(address) || !headers.isRetained(baseAddress)) {
            return NOT_FOUND;
        }
        headers.readHeader(baseAddress, target);
        return headers.isRetained(baseAddress) ? baseAddress : NOT_FOUND;
    }

    /** Notes that a client needs the value of {@code token}, so that its next value is kept in memory. */
    public void recordRead(long token) {
        values.recordRead(token);
    }

    /**
     * Loads the value of {@code record}, whose header was read at {@code address} and is no header update. Returns false
     * unless it is in memory.
     */
    public boolean tryLoadValue(long address, RecordBuffer record) {
        long valuePosition = headers.getValuePosition(address);
        return headers.isRetained(address) && values.tryLoad(valuePosition, record);
    }

    /** Like {@link #tryLoadValue}, but may read the file. Returns false if the head has passed the entry. */
    public boolean loadValue(long address, RecordBuffer record, LogReader reader) throws IOException {
        if (tryLoadValue(address, record)) {
            return true;
        }
        long position = headers.getValueLogPosition(address);
        int checksum = headers.getValueChecksum(address);
        int length = record.getValueLength();
        return headers.isRetained(address) && reader.tryRead(position, record.prepareValue(length), length, checksum);
    }

    /** Keeps the loaded value of {@code record} in memory, unless that would wait for another thread. */
    public void offerValue(long address, RecordBuffer record) {
        if (memoryLock.tryLock()) {
            try {
                if (headers.isRetained(address) && !values.isRetained(headers.getValuePosition(address))) {
                    headers.setValuePosition(
                            address,
                            values.append(MemorySegment.ofArray(record.getValueBytes()), 0, record.getValueLength()));
                }
            } finally {
                memoryLock.unlock();
            }
        }
    }

    /** Returns whether the entry at {@code address} is the latest of its key, or the base of the latest. */
    public boolean isLive(long address) {
        return !headers.isMarkedReplaced(address)
                && index.find(
                                headers.getToken(address),
                                address,
                                other -> other == address || headers.getBaseAddress(other) == address)
                        != NOT_FOUND
                && headers.isRetained(address);
    }

    /** Returns the tokens of a prefix of {@code range}: at least {@code minCount}, unless the range has fewer. */
    public TokenRun collectTokens(TokenRange range, int minCount, boolean purgeCandidatesOnly) {
        LongStream.Builder tokens = LongStream.builder();
        int count = 0;
        TokenRange remaining = range;
        while (true) {
            HotIndex.TableTokens table = index.collectTokens(remaining, headers.getHead(), purgeCandidatesOnly);
            long[] sorted = table.sortedTokens();
            for (int tokenIndex = 0; tokenIndex < sorted.length; tokenIndex++) {
                if (tokenIndex == 0 || sorted[tokenIndex] != sorted[tokenIndex - 1]) {
                    tokens.add(sorted[tokenIndex]);
                    count++;
                }
            }
            if (count >= minCount || table.lastToken() == range.last()) {
                return new TokenRun(
                        new TokenRange(range.first(), table.lastToken()),
                        tokens.build().iterator());
            }
            remaining = new TokenRange(table.lastToken() + 1, range.last());
        }
    }

    /** Returns the rows of all keys with one token, in key order. */
    public List<Row> readRows(long token) {
        List<Row> rows = new ArrayList<>(1);
        while (index.find(token, headers.getHead(), address -> !tryAddRow(address, rows)) != NOT_FOUND) {
            rows.clear();
        }
        if (rows.size() > 1) {
            rows.sort(Comparator.comparing(row -> row.record().toKey()));
        }
        return rows;
    }

    public void setChangeListener(ChangeListener listener) {
        indexer.setChangeListener(listener);
    }

    @Override
    public void close() throws IOException {
        try (pool) {
            log.close();
        }
    }

    /** Returns false if the entry expired, in which case {@code rows} is invalid. */
    private boolean tryAddRow(long address, List<Row> rows) {
        var record = new RecordBuffer();
        headers.readEntry(address, record);
        rows.add(new Row(address, record));
        return headers.isRetained(address);
    }
}
