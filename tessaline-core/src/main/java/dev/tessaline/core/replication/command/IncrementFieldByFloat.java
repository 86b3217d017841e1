package dev.tessaline.core.replication.command;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** HINCRBYFLOAT. An absent field counts as 0. The result has the new value. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the arrays.
public record IncrementFieldByFloat(byte[] name, byte[] amount) implements KeyUpdate, Encodable {
    public static IncrementFieldByFloat decode(WireReader reader) {
        return new IncrementFieldByFloat(
                reader.readBytes(VersionedValue.MAX_VALUE_BYTES), reader.readBytes(VersionedValue.MAX_VALUE_BYTES));
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        if (ExtendedFloats.parseFinite(amount) == null) {
            return UpdateResult.ofError(
                    ExtendedFloats.isInfinite(amount) ? "value is NaN or Infinity" : ExtendedFloats.INVALID_MESSAGE);
        }
        return HashChange.computeField(
                state, name, value -> ExtendedFloats.addFloat(value, amount, "hash value is not a float"), time);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeBytes(name);
        writer.writeBytes(amount);
    }
}
