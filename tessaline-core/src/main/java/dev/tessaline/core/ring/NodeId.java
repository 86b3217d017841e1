package dev.tessaline.core.ring;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The permanent identity of a member. It survives restarts and disk wipes, and is never reused after a removal. */
public record NodeId(long value) implements Comparable<NodeId>, Encodable {
    /** The id of a blank process that is not a member yet. */
    public static final NodeId NONE = new NodeId(0);

    public static NodeId decode(WireReader reader) {
        return new NodeId(reader.readLong());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(value);
    }

    @Override
    public int compareTo(NodeId other) {
        return Long.compare(value, other.value);
    }

    // The generated methods go through method handles, which the JIT compiler does not inline this deep in a request.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NodeId that && value == that.value;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(value);
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(value);
    }
}
