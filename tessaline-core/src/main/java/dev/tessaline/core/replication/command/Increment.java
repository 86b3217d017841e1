package dev.tessaline.core.replication.command;

import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;

/** INCRBY. A key without a value counts as 0, and the expiry is kept. The number of the result is the new value. */
public record Increment(long amount) implements KeyUpdate, Encodable {
    public static Increment decode(WireReader reader) {
        return new Increment(reader.readVarLong());
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        byte[] value = state.getValue();
        OptionalLong oldNumber = value == null ? OptionalLong.of(0) : Decimals.parseLong(value, 0, value.length);
        if (oldNumber.isEmpty()) {
            return UpdateResult.ofError("value is not an integer or out of range");
        }
        long newNumber;
        try {
            newNumber = Math.addExact(oldNumber.getAsLong(), amount);
        } catch (ArithmeticException _) {
            return UpdateResult.ofError("increment or decrement would overflow");
        }
        byte[] newValue = Long.toString(newNumber).getBytes(StandardCharsets.US_ASCII);
        return UpdateResult.ofChange(state.withValue(newValue, state.getExpiresAtMillis(), time), newNumber);
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarLong(amount);
    }
}
