package dev.tessaline.core.ownership.descriptor;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** Identifies one takeover. The random {@code id} orders concurrent takeovers that chose the same {@code counter}. */
public record Term(long counter, long id) implements Comparable<Term>, Encodable {
    /** Below every term in use. */
    public static final Term ZERO = new Term(0, 0);

    public static final Term GENESIS = new Term(1, 0);

    private static final long MAX_COUNTER = Long.MAX_VALUE / 3;

    public Term {
        if (counter < 0) {
            throw new IllegalArgumentException("counter must not be negative, got %d".formatted(counter));
        }
    }

    public static Term decode(WireReader reader) {
        return new Term(readCounter(reader), reader.readLong());
    }

    /** Reads a term counter or a sequence number, and rejects one so large that incrementing it could overflow. */
    static long readCounter(WireReader reader) {
        long value = reader.readVarLong();
        if (value > MAX_COUNTER) {
            throw new IllegalArgumentException("counter must be at most %d, got %d".formatted(MAX_COUNTER, value));
        }
        return value;
    }

    public static Term max(Term first, Term second) {
        return first.isAbove(second) ? first : second;
    }

    public boolean isAbove(Term other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(Term other) {
        return counter != other.counter ? Long.compare(counter, other.counter) : Long.compare(id, other.id);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarLong(counter);
        writer.writeLong(id);
    }

    @Override
    public String toString() {
        return "%d/%04x".formatted(counter, id >>> 48);
    }
}
