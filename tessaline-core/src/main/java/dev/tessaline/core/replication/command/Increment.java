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
import org.jspecify.annotations.Nullable;

/** INCRBY. A key without a value counts as 0, and the expiry is kept. The number of the result is the new value. */
public record Increment(long amount) implements KeyUpdate, Encodable {
    public static Increment decode(WireReader reader) {
        return new Increment(reader.readVarLong());
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        if (state.isHash()) {
            return UpdateResult.WRONG_TYPE;
        }
        return storeSum(state, addInteger(state.getValue(), amount, "value is not an integer or out of range"), time);
    }

    /** Returns an error, or a result without a state that has the sum as its number and its value. */
    static UpdateResult addInteger(byte @Nullable [] value, long amount, String invalidValueMessage) {
        OptionalLong oldNumber = value == null ? OptionalLong.of(0) : Decimals.parseLong(value, 0, value.length);
        if (oldNumber.isEmpty()) {
            return UpdateResult.ofError(invalidValueMessage);
        }
        try {
            long sum = Math.addExact(oldNumber.getAsLong(), amount);
            return UpdateResult.ofNoChange(sum).withValue(Long.toString(sum).getBytes(StandardCharsets.US_ASCII));
        } catch (ArithmeticException _) {
            return UpdateResult.ofError("increment or decrement would overflow");
        }
    }

    /** Returns {@code sum} with the state that holds its value, unless it is an error. */
    static UpdateResult storeSum(KeyState state, UpdateResult sum, UpdateTime time) {
        byte[] value = sum.value();
        return value == null ? sum : sum.withState(state.withValue(value, state.getExpiresAtMillis(), time));
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeVarLong(amount);
    }
}
