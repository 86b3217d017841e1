package dev.tessaline.core.ownership.status;

import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.TokenRange;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * Unfinished ownership work on one range.
 *
 * @param peer the node that the work waits for, or {@link NodeId#NONE}
 * @param ageMillis the time since work of this kind began
 * @param blocked whether it has waited for seconds on something other than a queue or a progressing transfer
 * @param cause what it waits for, and the operator's remedy if there is one
 */
public record MoveStatus(MoveKind kind, TokenRange range, NodeId peer, long ageMillis, boolean blocked, String cause)
        implements Encodable {
    public static MoveStatus decode(WireReader reader) {
        return new MoveStatus(
                reader.readEnum(MoveKind.values()),
                TokenRange.decode(reader),
                NodeId.decode(reader),
                reader.readVarLong(),
                reader.readBoolean(),
                reader.readString());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeEnum(kind);
        range.encode(writer);
        peer.encode(writer);
        writer.writeVarLong(ageMillis);
        writer.writeBoolean(blocked);
        writer.writeString(cause);
    }
}
