package dev.tessaline.core.node.identity;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** How far a node had got: its generation, and the durable position of its storage log in that generation. */
public record Progress(long generation, long durablePosition) implements Encodable {
    public static final Progress NONE = new Progress(0, 0);

    public static Progress decode(WireReader reader) {
        return new Progress(Member.readGeneration(reader), reader.readVarLong());
    }

    public boolean isAheadOf(Progress other) {
        return generation != other.generation ? generation > other.generation : durablePosition > other.durablePosition;
    }

    public Progress max(Progress other) {
        return isAheadOf(other) ? this : other;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarLong(generation);
        writer.writeVarLong(durablePosition);
    }
}
