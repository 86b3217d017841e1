package dev.tessaline.core.replication.command;

import dev.tessaline.core.replication.Expiry;
import dev.tessaline.core.replication.KeyState;
import dev.tessaline.core.replication.KeyUpdate;
import dev.tessaline.core.replication.UpdateResult;
import dev.tessaline.core.replication.UpdateTime;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.wire.Encodable;
import dev.tessaline.core.wire.WireReader;
import dev.tessaline.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * SET with NX, XX, IFEQ, IFNE, GET or KEEPTTL. The number of the result is 1 if {@code value} was stored, and otherwise 0.
 *
 * @param newExpiry null keeps the expiry of the present value
 * @param returnsOldValue whether the result has the value that the key had, also if the condition fails
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared, and nobody modifies the arrays.
public record ConditionalSet(
        byte[] value, Condition condition, @Nullable Expiry newExpiry, boolean returnsOldValue)
        implements KeyUpdate, Encodable {
    public static ConditionalSet decode(WireReader reader) {
        return new ConditionalSet(
                reader.readBytes(VersionedValue.MAX_VALUE_BYTES),
                Condition.decode(reader),
                reader.readNullable(Expiry::decode),
                reader.readBoolean());
    }

    @Override
    public UpdateResult apply(KeyState state, UpdateTime time) {
        if (state.isHash() && (returnsOldValue || condition.comparesValue())) {
            return UpdateResult.WRONG_TYPE;
        }
        long expiresAtMillis = newExpiry == null ? state.getExpiresAtMillis() : newExpiry.toUnixTime(time.getMillis());
        UpdateResult result = condition.isSatisfied(state.getValue())
                ? UpdateResult.ofChange(state.withValue(value, expiresAtMillis, time), 1)
                : UpdateResult.ofNoChange(0);
        return returnsOldValue ? result.withValue(state.getValue()) : result;
    }

    @Override
    public boolean needsValue() {
        return returnsOldValue || condition.kind() != Condition.Kind.ALWAYS;
    }

    @Override
    public Expiry getExpiry() {
        return newExpiry == null ? Expiry.NONE : newExpiry;
    }

    @Override
    public void encode(WireWriter writer) {
        writer.writeBytes(value);
        condition.encode(writer);
        writer.writeNullable(newExpiry);
        writer.writeBoolean(returnsOldValue);
    }
}
