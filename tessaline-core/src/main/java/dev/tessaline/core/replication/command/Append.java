package dev.tessaline.core.replication.command;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** APPEND. A key without a value counts as empty, and the expiry is kept. The number of the result is the new length. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the array.
public record Append(byte[] suffix) implements KeyUpdate, Encodable {
    public static Append decode(WireReader reader) {
        return new Append(reader.readBytes(VersionedValue.MAX_VALUE_BYTES));
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        if (state.isHash()) {
            return UpdateResult.WRONG_TYPE;
        }
        byte[] prefix = state.getValue();
        return SetRange.overwriteBytes(state, prefix == null ? 0 : prefix.length, suffix, time);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeBytes(suffix);
    }
}
