package dev.tessaline.core.ownership.descriptor;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** Orders the entries of one rack for one token: a takeover raises the term, and an owner raises the sequence. */
public record Epoch(Term term, long sequence) implements Comparable<Epoch>, Encodable {
    /** Below every epoch in use. */
    public static final Epoch ZERO = new Epoch(Term.ZERO, 0);

    public static final Epoch GENESIS = new Epoch(Term.GENESIS, 0);

    public Epoch {
        if (sequence < 0) {
            throw new IllegalArgumentException("sequence must not be negative, got %d".formatted(sequence));
        }
    }

    public static Epoch decode(WireReader reader) {
        return new Epoch(Term.decode(reader), Term.readCounter(reader));
    }

    public boolean isAbove(Epoch other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(Epoch other) {
        int termOrder = term.compareTo(other.term);
        return termOrder != 0 ? termOrder : Long.compare(sequence, other.sequence);
    }

    @Override
    public void encode(WireWriter writer) {
        term.encode(writer);
        writer.writeVarLong(sequence);
    }

    @Override
    public String toString() {
        return term + "." + sequence;
    }
}
