package dev.tessaline.core.ownership.descriptor;

import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** One process of a node. A restarted node has a new random {@code processId}. */
public record ProcessRef(NodeId node, long processId) implements Encodable {
    /** The author of genesis entries and void entries. */
    public static final ProcessRef NONE = new ProcessRef(NodeId.NONE, 0);

    public static ProcessRef decode(WireReader reader) {
        return new ProcessRef(NodeId.decode(reader), reader.readLong());
    }

    @Override
    public void encode(WireWriter writer) {
        node.encode(writer);
        writer.writeLong(processId);
    }

    @Override
    public String toString() {
        return "%s#%04x".formatted(node, processId >>> 48);
    }
}
