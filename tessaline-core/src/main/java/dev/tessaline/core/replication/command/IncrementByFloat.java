package dev.tessaline.core.replication.command;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** INCRBYFLOAT. A key without a value counts as 0, and the expiry is kept. The result has the new value. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the arrays.
public record IncrementByFloat(byte[] amount) implements KeyUpdate, Encodable {
    public static IncrementByFloat decode(WireReader reader) {
        return new IncrementByFloat(reader.readBytes(VersionedValue.MAX_VALUE_BYTES));
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        if (state.isHash()) {
            return UpdateResult.WRONG_TYPE;
        }
        return Increment.storeSum(
                state, ExtendedFloats.addFloat(state.getValue(), amount, ExtendedFloats.INVALID_MESSAGE), time);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeBytes(amount);
    }
}
