package dev.tessaline.core.replication;

import dev.tessaline.core.store.RequestId;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * What a {@link JobUpdate} has read of a key that it must write. The job sends it back, after it has proved that it
 * was still running after that read.
 *
 * @param readTimeMicros the cluster time of the read, at which the write counts as made
 * @param floorMicros the floor of the planned write
 * @param reply that of the planned write
 * @param conflictCount the earlier tickets of this write, whose revisions were outdated
 */
public record JobTicket(
        Revision revision, RequestId requestId, long readTimeMicros, long floorMicros, long reply, int conflictCount)
        implements Encodable {
    public static JobTicket decode(WireReader reader) {
        return new JobTicket(
                Revision.decode(reader),
                RequestId.decode(reader),
                reader.readLong(),
                reader.readLong(),
                reader.readVarLong(),
                reader.readVarInt());
    }

    @Override
    public void encode(WireWriter writer) {
        revision.encode(writer);
        requestId.encode(writer);
        writer.writeLong(readTimeMicros);
        writer.writeLong(floorMicros);
        writer.writeVarLong(reply);
        writer.writeVarInt(conflictCount);
    }
}
