package dev.tessaline.core.replication.command;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;

/** HINCRBY. An absent field counts as 0. The number of the result is the new value. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the arrays.
public record IncrementField(byte[] name, long amount) implements KeyUpdate, Encodable {
    public static IncrementField decode(WireReader reader) {
        return new IncrementField(reader.readBytes(VersionedValue.MAX_VALUE_BYTES), reader.readVarLong());
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        return HashChange.computeField(
                state, name, value -> Increment.addInteger(value, amount, "hash value is not an integer"), time);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeBytes(name);
        writer.writeVarLong(amount);
    }
}
