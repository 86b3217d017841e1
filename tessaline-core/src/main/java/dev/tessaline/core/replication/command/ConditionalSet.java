package dev.tessaline.core.replication.command;

import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * SET with NX, XX, IFEQ, GET or KEEPTTL. The number of the result is 1 if {@code value} was stored, and otherwise 0.
 *
 * @param newExpiry null keeps the expiry of the present value
 * @param returnsOldValue whether the result has the value that the key had, also if the condition fails
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the arrays.
public record ConditionalSet(
        byte[] value, Condition condition, @Nullable Expiry newExpiry, boolean returnsOldValue) implements KeyUpdate {
    /** A predicate on the present value, which is null if the key has none. */
    @FunctionalInterface
    public interface Condition {
        Condition ALWAYS = _ -> true;
        Condition IF_ABSENT = value -> value == null;
        Condition IF_PRESENT = value -> value != null;

        static Condition ofEquality(byte[] expectedValue) {
            return value -> Arrays.equals(value, expectedValue);
        }

        boolean isSatisfied(byte @Nullable [] presentValue);
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        long expiresAtMillis = newExpiry == null ? state.getExpiresAtMillis() : newExpiry.toUnixTime(time.getMillis());
        UpdateResult result = condition.isSatisfied(state.getValue())
                ? UpdateResult.ofChange(state.withValue(value, expiresAtMillis, time), 1)
                : UpdateResult.ofNoChange(0);
        return returnsOldValue ? result.withValue(state.getValue()) : result;
    }

    @Override
    public boolean needsValue() {
        return returnsOldValue || !condition.equals(Condition.ALWAYS);
    }

    @Override
    public Expiry getExpiry() {
        return newExpiry == null ? Expiry.NONE : newExpiry;
    }
}
