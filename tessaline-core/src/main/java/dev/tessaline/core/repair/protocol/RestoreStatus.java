package dev.tessaline.core.repair.protocol;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of its cluster's restores, which are numbered from 1.
 *
 * @param endedNumber the latest restore that has finished or was abandoned, or 0
 * @param restore the unfinished one, even if the node has loaded all its ranges
 * @param number that of {@code restore}, or 0 if release 0.5.0 or earlier began it
 * @param lastStart of the latest restore that was allowed to load, unless release 0.5.0 or earlier ran it
 */
public record RestoreStatus(
        long endedNumber,
        @Nullable UnfinishedRestore restore,
        long number,
        @Nullable RestoreStart lastStart) implements Encodable {
    static RestoreStatus decode(WireReader reader) {
        return new RestoreStatus(
                reader.readVarLong(),
                reader.readBoolean() ? UnfinishedRestore.decode(reader) : null,
                reader.readVarLong(),
                reader.readBoolean() ? RestoreStart.decode(reader) : null);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarLong(endedNumber);
        writer.writeBoolean(restore != null);
        if (restore != null) {
            restore.encode(writer);
        }
        writer.writeVarLong(number);
        writer.writeBoolean(lastStart != null);
        if (lastStart != null) {
            lastStart.encode(writer);
        }
    }
}
