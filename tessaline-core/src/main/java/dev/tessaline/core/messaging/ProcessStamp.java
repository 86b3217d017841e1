package dev.tessaline.core.messaging;

import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * Identifies the sending process in every datagram and frame.
 *
 * @param clusterId {@link #NO_CLUSTER} until the process belongs to a cluster
 * @param processId random for each process
 * @param durablePosition the position up to which the sender's storage log was on disk
 */
public record ProcessStamp(long clusterId, NodeId nodeId, long processId, long generation, long durablePosition)
        implements Encodable {
    public static final long NO_CLUSTER = 0;

    public static ProcessStamp decode(WireReader reader) {
        return new ProcessStamp(
                reader.readLong(),
                NodeId.decode(reader),
                reader.readLong(),
                reader.readVarLong(),
                reader.readVarLong());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(clusterId);
        nodeId.encode(writer);
        writer.writeLong(processId);
        writer.writeVarLong(generation);
        writer.writeVarLong(durablePosition);
    }
}
