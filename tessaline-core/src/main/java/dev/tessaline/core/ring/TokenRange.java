package dev.tessaline.core.ring;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The tokens from {@code first} to {@code last}, both included, in signed order. A range never wraps. */
public record TokenRange(long first, long last) implements Encodable {
    public static final TokenRange ALL = new TokenRange(Long.MIN_VALUE, Long.MAX_VALUE);

    public TokenRange {
        if (first > last) {
            throw new IllegalArgumentException("first must be at most last, got %d and %d".formatted(first, last));
        }
    }

    public static TokenRange decode(WireReader reader) {
        return new TokenRange(reader.readLong(), reader.readLong());
    }

    public boolean contains(long token) {
        return first <= token && token <= last;
    }

    /** Returns the tokens in both ranges, or null if there are none. */
    public @Nullable TokenRange intersect(TokenRange other) {
        return first > other.last || other.first > last
                ? null
                : new TokenRange(Math.max(first, other.first), Math.min(last, other.last));
    }

    /** Returns this range's share of the ring, in (0, 1]. */
    public double getRingFraction() {
        return (((last - first) >>> 1) * 2.0 + 1) / 0x1p64;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(first);
        writer.writeLong(last);
    }

    /** Formats both bounds as hexadecimal distances from the start of the ring. */
    @Override
    public String toString() {
        return "%016x-%016x".formatted(first ^ Long.MIN_VALUE, last ^ Long.MIN_VALUE);
    }
}
