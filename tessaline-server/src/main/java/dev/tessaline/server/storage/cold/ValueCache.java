package dev.tessaline.server.storage.cold;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.storage.format.LogEntry;
import dev.tessaline.server.storage.memory.TokenHash;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A cache of often-read records: a ring of {@link LogEntry log entries} with a set-associative index. Not thread-safe.
 *
 * <p>A record is admitted at its second recent miss, so that one pass over cold data evicts nothing. A hit on an entry
 * in the older half of the ring appends it again.
 *
 * <p>A bucket is seven cells, each a position above a tag or else 0, and then the tags of four recent misses.
 */
final class ValueCache {
    private static final int BUCKET_BYTES = 64;
    private static final int MISSES_OFFSET = BUCKET_BYTES - Long.BYTES;
    private static final int BYTES_PER_BUCKET = 1536;
    private static final int MAX_ENTRY_DIVISOR = 4;
    private static final long NOT_FOUND = -1;
    private static final long MAX_POSITION = Long.MAX_VALUE >>> TokenHash.TAG_BIT_COUNT;

    private final MemorySegment index;
    private final MemorySegment ring;
    private final long bucketCount;
    private final long ringBytes;

    /** Starts in the third lap, so that position 0, which an empty cell holds, has expired. */
    private long tail;

    ValueCache(MemorySegment memory) {
        bucketCount = Math.ceilDiv(memory.byteSize(), BYTES_PER_BUCKET);
        index = memory.asSlice(0, bucketCount * BUCKET_BYTES);
        ring = memory.asSlice(index.byteSize());
        ringBytes = ring.byteSize();
        tail = 2 * ringBytes;
    }

    @Nullable
    VersionedValue get(Key key) {
        long cell = findCell(key);
        if (cell == NOT_FOUND) {
            return null;
        }
        long offset = getEntryOffset(cell);
        var record = new RecordBuffer();
        LogEntry.readRecord(ring, offset, record);
        VersionedValue value = Objects.requireNonNull(record.toRecord());
        if (tail - getPosition(cell) > ringBytes / 2) {
            append(cell, key, value);
        }
        return value;
    }

    void offer(Key key, VersionedValue value) {
        if (LogEntry.estimateSizeBytes(key, value) <= ringBytes / MAX_ENTRY_DIVISOR
                && recordMiss(key)
                && findCell(key) == NOT_FOUND) {
            append(findOldestCell(key), key, value);
        }
    }

    /** Replaces the record of {@code key} if it is cached; a null {@code value} removes it. */
    void replace(Key key, @Nullable VersionedValue value) {
        long cell = findCell(key);
        if (cell != NOT_FOUND) {
            index.set(JAVA_LONG, cell, 0);
            if (value != null) {
                var _ = recordMiss(key);
                offer(key, value);
            }
        }
    }

    void clear() {
        tail += ringBytes;
    }

    /** Returns whether {@code key} has missed recently. */
    private boolean recordMiss(Key key) {
        long misses = getBucketOffset(key) + MISSES_OFFSET;
        short tag = TokenHash.getTag(key.getToken());
        for (long offset = misses; offset < misses + Long.BYTES; offset += Short.BYTES) {
            if (index.get(JAVA_SHORT, offset) == tag) {
                return true;
            }
        }
        index.set(JAVA_LONG, misses, (index.get(JAVA_LONG, misses) << Short.SIZE) + tag);
        return false;
    }

    private void append(long cell, Key key, VersionedValue value) {
        long remainingBytes = ringBytes - tail % ringBytes;
        if (LogEntry.estimateSizeBytes(key, value) > remainingBytes) {
            tail += remainingBytes;
        }
        RecordBuffer record = RecordBuffer.of(key, value);
        LogEntry.write(ring, tail % ringBytes, record, record.getValueBytes(), 0, false);
        index.set(JAVA_LONG, cell, (tail << TokenHash.TAG_BIT_COUNT) + TokenHash.getTag(key.getToken()));
        tail += LogEntry.getSizeBytes(ring, tail % ringBytes);
        if (tail > MAX_POSITION) {
            index.fill((byte) 0);
            tail = 2 * ringBytes;
        }
    }

    private long findCell(Key key) {
        long bucket = getBucketOffset(key);
        for (long cell = bucket; cell < bucket + MISSES_OFFSET; cell += Long.BYTES) {
            if ((index.get(JAVA_LONG, cell) & TokenHash.TAG_MASK) == TokenHash.getTag(key.getToken())
                    && getPosition(cell) >= tail - ringBytes
                    && LogEntry.hasKey(ring, getEntryOffset(cell), key.getBytes(), key.getBytes().length)) {
                return cell;
            }
        }
        return NOT_FOUND;
    }

    private long findOldestCell(Key key) {
        long bucket = getBucketOffset(key);
        long oldest = bucket;
        for (long cell = bucket; cell < bucket + MISSES_OFFSET; cell += Long.BYTES) {
            oldest = getPosition(cell) < getPosition(oldest) ? cell : oldest;
        }
        return oldest;
    }

    private long getEntryOffset(long cell) {
        return getPosition(cell) % ringBytes;
    }

    private long getPosition(long cell) {
        return index.get(JAVA_LONG, cell) >>> TokenHash.TAG_BIT_COUNT;
    }

    private long getBucketOffset(Key key) {
        return TokenHash.chooseIndex(key.getToken(), bucketCount) * BUCKET_BYTES;
    }
}
