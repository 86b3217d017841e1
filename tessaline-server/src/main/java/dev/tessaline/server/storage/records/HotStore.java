package dev.tessaline.server.storage.records;

import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.ChangeCursor;
import dev.tessaline.core.store.ChangePage;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.server.storage.cold.ScanKind;
import dev.tessaline.server.storage.format.LogEntry;
import dev.tessaline.server.storage.log.FrameHeader;
import dev.tessaline.server.storage.log.RingLog;
import dev.tessaline.server.storage.memory.NativeMemory;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The records in the log, and their index. If the log has an entry for a key, the latest one is the key's state, whatever
 * the cold store holds.
 *
 * <p>Reads take no lock and may run on any thread. A reader notes the head before it consults the index: a key that has
 * no entry from that head on is then in the cold store, or nowhere. If the head passes an entry while it is being read,
 * the reader starts again rather than turn to the cold store, because a checkpoint skips overwritten entries.
 */
public final class HotStore implements Closeable {
    /** Receives the entries of a frame. */
    @FunctionalInterface
    interface EntryVisitor {
        void visit(long position, LogEntry entry);
    }

    /** One key of a scan; {@code item} is null if the key was erased. */
    record Row<T>(Key key, @Nullable T item) {}

    /** The distinct tokens that the log has in {@code range}, in ascending order. */
    record TokenRun(TokenRange range, PrimitiveIterator.OfLong tokens) {}

    /** Bounds the time of one read of the change log that finds few changes in its ranges. */
    private static final long MAX_EXAMINED_BYTES = 64L << 20;

    private final RingLog log;
    private final HotIndex index = new HotIndex();
    private final ErasedRanges erasedRanges = new ErasedRanges();
    private final LongAdder erasedRecordCount = new LongAdder();
    private volatile long durablePosition;
    private volatile long visiblePosition;
    private volatile long checkpointEnd;

    @SuppressWarnings("UnusedVariable") // Storing what a prefetch has read keeps the compiler from removing the reads.
    private long prefetchSink;

    /** Takes ownership of {@code log} and indexes its frames. The cold store has the range erasures before {@code erasurePosition}. */
    HotStore(RingLog log, long erasurePosition) {
        this.log = log;
        durablePosition = log.getHead();
        visiblePosition = log.getHead();
        while (visiblePosition < log.getTail()) {
            FrameHeader frame = Objects.requireNonNull(log.readHeader(visiblePosition));
            prefetchFrame(frame);
            publishFrame(frame);
        }
        erasedRanges.markApplied(erasurePosition, RangeSet.EMPTY);
    }

    public RingLog getLog() {
        return log;
    }

    public ErasedRanges getErasedRanges() {
        return erasedRanges;
    }

    /** Returns the position up to which the log is durable and indexed. */
    long getPosition() {
        return visiblePosition;
    }

    /** Returns a durable position beyond which no read has seen anything. */
    public long getDurablePosition() {
        return durablePosition;
    }

    /** Returns a position from which on no checkpoint, running or failed, has copied a frame that was written since the opening. */
    long getCheckpointEnd() {
        return checkpointEnd;
    }

    /** Announces that a checkpoint will copy the frames that start before {@code end}. For the checkpoint thread. */
    void beginCheckpoint(long end) {
        if (end > checkpointEnd) {
            checkpointEnd = end;
        }
    }

    /** Returns how many records were finally deleted, or erased from the log with their range, since the head at the opening. */
    public long getErasedRecordCount() {
        return erasedRecordCount.sum();
    }

    public long countValues() {
        return index.countValues(log.getHead());
    }

    /** Makes a durable frame visible. A frame holds either range erasures or other entries. For the commit thread. */
    public void publishFrame(FrameHeader frame) {
        durablePosition = log.getNextPosition(frame);
        long head = log.getHead();
        List<TokenRange> ranges = new ArrayList<>();
        prefetchIndex(frame);
        visitEntries(frame, (position, entry) -> {
            if (entry.isRangeErasure()) {
                ranges.add(entry.decodeRange());
                return;
            }
            index.put(entry, position, head, other -> readEntry(other).hasSameKey(entry));
            if (entry.isFinalDeletion()) {
                erasedRecordCount.increment();
            }
        });
        if (!ranges.isEmpty()) {
            // The cold records are hidden first. Otherwise removing a key from the index would expose an older version.
            erasedRanges.add(frame.position(), ranges);
            ranges.forEach(range -> erasedRecordCount.add(index.removeRange(range, head)));
        }
        visiblePosition = durablePosition;
    }

    /** Frees a little of the index's expired space. For the commit thread. */
    public void sweepIndex() {
        index.sweepNextTables(log.getHead());
    }

    /**
     * Loads the cells and entries of {@code tokens} into the processor's cache. One lookup is a chain of three cache misses;
     * in these short loops the misses of many lookups overlap.
     */
    public void prefetchEntries(long[] tokens) {
        long head = log.getHead();
        long[] positions = new long[tokens.length];
        long sum = 0;
        for (long token : tokens) {
            sum += index.peekHomeCell(token);
        }
        Arrays.setAll(positions, tokenIndex -> index.find(tokens[tokenIndex], head, _ -> true));
        for (long position : positions) {
            sum += LogEntry.peek(log.getMemory(), log.getOffset(Math.max(head, position)));
        }
        prefetchSink = sum;
    }

    /** Loads {@code frame} into the processor's cache. Following its entries would wait for one miss after another. */
    void prefetchFrame(FrameHeader frame) {
        long offset = log.getOffset(frame.getPayloadStart());
        long sum = 0;
        for (int distance = 0; distance < frame.payloadBytes(); distance += NativeMemory.CACHE_LINE_BYTES) {
            sum += log.getMemory().get(FrameHeader.LONG, offset + distance);
        }
        prefetchSink = sum;
    }

    /** Loads the cells of the keys in {@code frame} into the processor's cache. */
    void prefetchIndex(FrameHeader frame) {
        long offset = log.getOffset(frame.getPayloadStart());
        long endOffset = offset + frame.payloadBytes();
        long sum = 0;
        while (offset < endOffset) {
            LogEntry entry = LogEntry.read(log.getMemory(), offset);
            sum += index.peekHomeCell(entry.getToken());
            offset += entry.getSizeBytes();
        }
        prefetchSink = sum;
    }

    /** Decodes the latest entry of {@code key}, or returns null if the log has none. */
    public <T> @Nullable T read(Key key, BiFunction<LogEntry, Key, T> decoder) {
        while (true) {
            long position = index.find(key.getToken(), log.getHead(), other -> hasKeyOrExpired(other, key));
            if (position == HotIndex.NOT_FOUND) {
                return null;
            }
            LogEntry entry = readEntry(position);
            if (log.isRetained(position)) {
                T result = decoder.apply(entry, key);
                if (log.isRetained(position)) {
                    return result;
                }
            }
        }
    }

    /** Returns whether no later entry has replaced or erased {@code entry}. */
    boolean isLatest(long position, LogEntry entry) {
        return index.find(entry.getToken(), position, other -> other == position) == position;
    }

    /** Visits the entries of {@code frame}, unless the head passes it; what was read is valid only if it has not. */
    void visitEntries(FrameHeader frame, EntryVisitor visitor) {
        long position = frame.getPayloadStart();
        while (position < frame.getPayloadEnd()) {
            LogEntry entry = readEntry(position);
            if (!log.isRetained(position)) {
                return;
            }
            visitor.visit(position, entry);
            position += entry.getSizeBytes();
        }
    }

    /** Returns the tokens of a prefix of {@code range}: at least {@code minCount}, unless the range has fewer. */
    TokenRun collectTokens(TokenRange range, int minCount, boolean purgeCandidatesOnly) {
        LongStream.Builder tokens = LongStream.builder();
        int count = 0;
        TokenRange remaining = range;
        while (true) {
            HotIndex.TableTokens table = index.collectTokens(remaining, log.getHead(), purgeCandidatesOnly);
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

    /** Reads whole frames from {@code cursor}, whose epoch id the result repeats; null if no retained frame starts there. */
    public @Nullable ChangePage readChanges(ChangeCursor cursor, RangeSet ranges, int maxCount) {
        long completePosition = durablePosition;
        long end = visiblePosition;
        long position = cursor.position();
        List<RecordHeader> changes = new ArrayList<>();
        var prefetcher = new FramePrefetcher(log, end);
        while (position < end && changes.size() < maxCount && position - cursor.position() < MAX_EXAMINED_BYTES) {
            prefetcher.prefetchFrames(position);
            FrameHeader frame = log.readHeader(position);
            if (frame == null) {
                return null;
            }
            visitEntries(frame, (_, entry) -> {
                if (entry.isRecord() && ranges.contains(entry.getToken())) {
                    changes.add(Objects.requireNonNull(entry.decodeHeader(entry.decodeKey())));
                }
            });
            position = log.getNextPosition(frame);
            if (!log.isRetained(frame.position())) {
                return null;
            }
        }
        return position > end
                ? null
                : new ChangePage(changes, new ChangeCursor(cursor.epochId(), position), position >= completePosition);
    }

    @Override
    public void close() throws IOException {
        log.close();
    }

    LogEntry readEntry(long position) {
        return LogEntry.read(log.getMemory(), log.getOffset(position));
    }

    private boolean hasKeyOrExpired(long position, Key key) {
        LogEntry entry = readEntry(position);
        return !log.isRetained(position) || entry.hasKey(key) || !log.isRetained(position);
    }

    /** Returns the rows of all keys with one token, in key order. */
    <T> List<Row<T>> readRows(ScanKind<T> kind, long token) {
        List<Row<T>> rows = new ArrayList<>(1);
        while (index.find(token, log.getHead(), position -> !tryAddRow(kind, position, rows)) != HotIndex.NOT_FOUND) {
            rows.clear();
        }
        if (rows.size() > 1) {
            rows.sort(Comparator.comparing(Row::key));
        }
        return rows;
    }

    /** Returns false if the entry expired, in which case {@code rows} is invalid. */
    private <T> boolean tryAddRow(ScanKind<T> kind, long position, List<Row<T>> rows) {
        LogEntry entry = readEntry(position);
        if (log.isRetained(position)) {
            Key key = entry.decodeKey();
            rows.add(new Row<T>(key, kind.entryDecoder().decode(entry, key)));
        }
        return log.isRetained(position);
    }
}
