package dev.tessaline.core.gossip;

import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * An observer's statement that {@code subject} is silent. It is void once the subject has another generation or
 * incarnation, so it never applies to a restarted node.
 */
public record Accusation(NodeId subject, long generation, int incarnation) implements Encodable {
    static Accusation decode(WireReader reader) {
        return new Accusation(NodeId.decode(reader), reader.readVarLong(), reader.readVarInt());
    }

    @Override
    public void encode(WireWriter writer) {
        subject.encode(writer);
        writer.writeVarLong(generation);
        writer.writeVarInt(incarnation);
    }
}
