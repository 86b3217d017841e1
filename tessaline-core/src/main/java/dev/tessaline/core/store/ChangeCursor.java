package dev.tessaline.core.store;

import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/**
 * A point in one store's change log. Each opening of a store starts an epoch with a random id, and the store remembers
 * where its recent epochs ended. It therefore recognizes a cursor into history that a wipe or a rollback erased, even
 * after the position has been reused.
 */
public record ChangeCursor(long epochId, long position) implements Encodable {
    public static ChangeCursor decode(WireReader reader) {
        return new ChangeCursor(reader.readLong(), reader.readVarLong());
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeLong(epochId);
        writer.writeVarLong(position);
    }
}
