package dev.tessaline.core.replication.command;

import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A predicate on the present value of a key.
 *
 * @param operand the value of a comparison, and otherwise empty
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the arrays.
public record Condition(Kind kind, byte[] operand) implements Encodable {
    public static final Condition ALWAYS = new Condition(Kind.ALWAYS, new byte[0]);
    public static final Condition IF_ABSENT = new Condition(Kind.IF_ABSENT, new byte[0]);
    public static final Condition IF_PRESENT = new Condition(Kind.IF_PRESENT, new byte[0]);

    /** The order is part of the wire format. */
    public enum Kind {
        ALWAYS,
        IF_ABSENT,
        IF_PRESENT,
        IF_EQUAL,
        IF_NOT_EQUAL
    }

    public static Condition ofEquality(byte[] expectedValue) {
        return new Condition(Kind.IF_EQUAL, expectedValue);
    }

    public static Condition ofInequality(byte[] rejectedValue) {
        return new Condition(Kind.IF_NOT_EQUAL, rejectedValue);
    }

    static Condition decode(WireReader reader) {
        return new Condition(reader.readEnum(Kind.values()), reader.readBytes(VersionedValue.MAX_VALUE_BYTES));
    }

    boolean comparesValue() {
        return kind == Kind.IF_EQUAL || kind == Kind.IF_NOT_EQUAL;
    }

    /** {@code presentValue} is null if the key has none. */
    boolean isSatisfied(byte @Nullable [] presentValue) {
        return switch (kind) {
            case ALWAYS -> true;
            case IF_ABSENT -> presentValue == null;
            case IF_PRESENT -> presentValue != null;
            case IF_EQUAL -> Arrays.equals(presentValue, operand);
            case IF_NOT_EQUAL -> !Arrays.equals(presentValue, operand);
        };
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeEnum(kind);
        writer.writeBytes(operand);
    }
}
