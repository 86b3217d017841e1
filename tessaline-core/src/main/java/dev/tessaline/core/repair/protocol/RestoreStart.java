package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * When a restore into an empty cluster ran. Its records keep the times of the backup, so no key tells that.
 *
 * @param timeMicros the cluster time at which the command started
 */
public record RestoreStart(String backupId, long timeMicros) implements Encodable {
    public static RestoreStart decode(WireReader reader) {
        return new RestoreStart(reader.readString(), reader.readLong());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeString(backupId);
        writer.writeLong(timeMicros);
    }
}
