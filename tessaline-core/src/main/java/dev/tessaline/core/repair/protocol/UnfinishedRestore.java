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
    /** Precedes the backup id of a restore that is only prepared, so that its marker allows no load. */
    public static final String PREPARED_PREFIX = "prepared:";

    public static UnfinishedRestore decode(WireReader reader) {
        return new UnfinishedRestore(reader.readString(), reader.readVarLong());
    }

    public boolean isOnlyPrepared() {
        return backupId.startsWith(PREPARED_PREFIX);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeString(backupId);
        writer.writeVarLong(initialPurgedRound);
    }
}
