package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * Identifies a restore into an empty cluster.
 *
 * @param initialPurgedRound the highest purged round of the cluster when the restore began
 */
public record UnfinishedRestore(String backupId, long initialPurgedRound) implements Encodable {
    public static UnfinishedRestore decode(WireReader reader) {
        return new UnfinishedRestore(reader.readString(), reader.readVarLong());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeString(backupId);
        writer.writeVarLong(initialPurgedRound);
    }
}
