package dev.tessaline.server.storage.cold;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dynatrace.hash4j.hashing.Hasher64;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.RecordHeader;
import dev.tessaline.core.store.Version;
import dev.tessaline.server.storage.format.KeyState;
import dev.tessaline.server.storage.memory.TokenHash;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A set-associative cache of record headers, at 32 bytes per key. Not thread-safe.
 *
 * <p>A bucket is four arrays of 16 longs: fingerprints (0 in an empty cell), attributes, timestamps and write ids.
 *
 * <pre>
 * attributes: top bits of the token (19) | expiresAtMillis (43) | side rows (1) | tombstone (1)
 * </pre>
 *
 * A key is identified by its bucket, the top of its token, and 63 bits of a universal hash whose seed is secret, so the
 * chance that a miss matches another key is about 2^-78. A full bucket evicts at random: keys that are written in turn
 * would never hit if it evicted the least recently used.
 *
 * <p>A cell has no room for an extension, so such a header is not cached here. The {@link ValueCache} can hold it.
 */
final class VersionCache {
    private static final int WAY_COUNT = 16;
    private static final int ARRAY_BYTES = WAY_COUNT * Long.BYTES;
    private static final int ATTRIBUTES_OFFSET = ARRAY_BYTES;
    private static final int TIMESTAMP_OFFSET = 2 * ARRAY_BYTES;
    private static final int WRITE_ID_OFFSET = 3 * ARRAY_BYTES;
    private static final int BUCKET_BYTES = 4 * ARRAY_BYTES;
    private static final long TOMBSTONE_FLAG = 1;
    private static final long SIDE_ROWS_FLAG = 2;
    private static final int EXPIRY_SHIFT = 2;
    private static final int EXPIRY_BIT_COUNT = 43;
    private static final long TOKEN_MASK = -1L << (EXPIRY_SHIFT + EXPIRY_BIT_COUNT);
    private static final long EMPTY = 0;
    private static final long NOT_FOUND = -1;

    private final MemorySegment memory;
    private final Hasher64 hasher;
    private final long bucketCount;
    private long keyCount;

    VersionCache(MemorySegment memory, Hasher64 hasher) {
        this.memory = memory;
        this.hasher = hasher;
        bucketCount = memory.byteSize() / BUCKET_BYTES;
    }

    @Nullable
    KeyState get(Key key) {
        long cell = findCell(key, computeFingerprint(key));
        if (cell == NOT_FOUND) {
            return null;
        }
        long attributes = memory.get(JAVA_LONG, cell + ATTRIBUTES_OFFSET);
        if (((attributes ^ key.getToken()) & TOKEN_MASK) != 0) {
            return null;
        }
        var header = new RecordHeader(
                key,
                new Version(
                        memory.get(JAVA_LONG, cell + TIMESTAMP_OFFSET), memory.get(JAVA_LONG, cell + WRITE_ID_OFFSET)),
                (attributes & TOMBSTONE_FLAG) != 0,
                (attributes & ~TOKEN_MASK) >>> EXPIRY_SHIFT);
        return new KeyState(header, (attributes & SIDE_ROWS_FLAG) != 0);
    }

    void put(RecordHeader header, boolean sideRows) {
        Key key = header.key();
        if (header.expiresAtMillis() >>> EXPIRY_BIT_COUNT != 0
                || !header.extension().isNone()) {
            remove(key);
            return;
        }
        long fingerprint = computeFingerprint(key);
        long cell = findCell(key, fingerprint);
        if (cell == NOT_FOUND) {
            cell = allocateCell(key);
        }
        long flags = (header.tombstone() ? TOMBSTONE_FLAG : 0) | (sideRows ? SIDE_ROWS_FLAG : 0);
        long attributes = (key.getToken() & TOKEN_MASK) | (header.expiresAtMillis() << EXPIRY_SHIFT) | flags;
        memory.set(JAVA_LONG, cell, fingerprint);
        memory.set(JAVA_LONG, cell + ATTRIBUTES_OFFSET, attributes);
        memory.set(JAVA_LONG, cell + TIMESTAMP_OFFSET, header.version().timestampMicros());
        memory.set(JAVA_LONG, cell + WRITE_ID_OFFSET, header.version().writeId());
    }

    void remove(Key key) {
        long cell = findCell(key, computeFingerprint(key));
        if (cell != NOT_FOUND) {
            clearCell(cell);
        }
    }

    /** Removes the keys in {@code ranges}, and some next to them. */
    void removeRanges(RangeSet ranges) {
        RangeSet widened = RangeSet.of(ranges.getRanges().stream()
                .map(range -> new TokenRange(range.first() & TOKEN_MASK, range.last()))
                .toList());
        for (long bucket = 0; bucket < bucketCount * BUCKET_BYTES && keyCount > 0; bucket += BUCKET_BYTES) {
            for (long cell = bucket; cell < bucket + ARRAY_BYTES; cell += Long.BYTES) {
                if (memory.get(JAVA_LONG, cell) != EMPTY
                        && widened.contains(memory.get(JAVA_LONG, cell + ATTRIBUTES_OFFSET) & TOKEN_MASK)) {
                    clearCell(cell);
                }
            }
        }
    }

    private long allocateCell(Key key) {
        long cell = findCell(key, EMPTY);
        if (cell == NOT_FOUND) {
            return getBucketOffset(key) + ThreadLocalRandom.current().nextLong(WAY_COUNT) * Long.BYTES;
        }
        keyCount++;
        return cell;
    }

    private void clearCell(long cell) {
        memory.set(JAVA_LONG, cell, EMPTY);
        keyCount--;
    }

    private long findCell(Key key, long fingerprint) {
        long bucket = getBucketOffset(key);
        for (long cell = bucket; cell < bucket + ARRAY_BYTES; cell += Long.BYTES) {
            if (memory.get(JAVA_LONG, cell) == fingerprint) {
                return cell;
            }
        }
        return NOT_FOUND;
    }

    private long getBucketOffset(Key key) {
        return TokenHash.chooseIndex(key.getToken(), bucketCount) * BUCKET_BYTES;
    }

    private long computeFingerprint(Key key) {
        return hasher.hashBytesToLong(key.getBytes()) | 1;
    }
}
