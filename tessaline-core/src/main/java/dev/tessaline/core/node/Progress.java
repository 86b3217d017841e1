package dev.tessaline.core.node;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** How far a node had got: its generation, and the durable position of its storage log in that generation. */
record Progress(long generation, long durablePosition) implements Encodable {
    static final Progress NONE = new Progress(0, 0);

    static Progress decode(WireReader reader) {
        return new Progress(reader.readVarLong(), reader.readVarLong());
    }

    boolean isAheadOf(Progress other) {
        return generation != other.generation ? generation > other.generation : durablePosition > other.durablePosition;
    }

    Progress max(Progress other) {
        return isAheadOf(other) ? this : other;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarLong(generation);
        writer.writeVarLong(durablePosition);
    }
}
